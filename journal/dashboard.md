# The dashboard's pages and alerts

**Problem.** The first dashboard showed the latest 50 rounds and a key's last 10 entries, as bare codes. It
showed nothing when a coordinator or all validators were down, and kept lost payouts after a restore.

- *Pages live in the URL's fragment*, cursors included, so the coordinator still serves static files only.
  A page is fetched again only when a round becomes final.
- *Alerts are computed by the coordinator.* The page cannot probe other coordinators under its content
  security policy, and the endpoint needs no quorum, which is when it matters most.
- *Workers are paged by key, not by reward.* The ledger's primary key gives that order for free; an index by
  reward would cost 20,000 more insertions per round.

`python -m benchmarks.dashboard`, one run on a loaded machine, with 10,000 rounds, of which the last has
20,000 workers, 400 validators and 60 disputes. Earlier rounds have ledger entries for 100 keys only.

| Page, from a new tab | Seconds |
|---|---|
| Overview | 0.55 |
| Round: first and last page of workers | 0.99, 1.54 |
| Rounds 4,900-4,999 | 0.64 |
| Balances | 0.74 |
| Key: newest entries, and those before round 5,000 | 0.72, 1.35 |

Stopped validators are noticed only once a round with reveals is delayed, since they send no heartbeat. The loss
chart covers the last 1,000 rounds.
