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

## Following the money

**Problem.** An operator who tried the pages with a budget, settlements and a cheater could not tell what was
owed, who had failed an audit, or that an "accepted" reward had been forfeited. The wrong assumption was that
the ledger changes only when a round becomes final: settlements, addresses and stakes change in a stopped pool.

| Question | Rejected | Chosen |
|---|---|---|
| When is a view refreshed? | A ledger version in `Status`, which would wake every worker's long poll for an address. | Accounts, balances and stakes on every poll. Responses about final rounds are cached in the page. |
| What is owed? | Polling `/v1/settlements`, which reads every account and its address into Python. | `/v1/totals`: sums in SQLite, shared by all readers for a second. |
| Did a round's reward vest? | Storing it. An audit settles a sum over rounds and holds half, so the ledger has no such fact. | A stated convention, oldest first, computed backwards from the pending total. The parts add up to the account. |
| Whose update was disputed? | An index column in a table that is paged by key. | Keys by index, from the adjacent row IDs of a round. |
| Shortened keys | A copy button: the clipboard API needs HTTPS. | The whole key is in the page and CSS clips it. Any 8 leading digits can be looked up. |
| A key that the pool does not list | Asking the open round for it, which would send a pasted private key. | It stays in the page's memory, and is looked up by 3 digits on every poll. |
| Who is awaited? | Validators without any answer, which misses those that stop in mid-round. | Also those that owe an answer, once a sealed round is delayed. That can name members of a stuck committee, but never auditors. |

A conviction is text in the signed record, so the page parses its arrays into named values.

The benchmark again, one run at a load average of 32 on 32 cores. Its key now has 10,000 pending rewards, the
longest attribution.

| Page | From a new tab, s | Each refresh, ms |
|---|---|---|
| Overview | 0.26 | not timed |
| Round with 60 disputes; its last workers | 0.73, 0.44 | cached |
| Rounds 4,900-4,999; settlements | 0.23, 0.17 | cached |
| Balances | 0.24 | 19 |
| Key: newest entries, and those before round 5,000 | 0.28, 0.39 | 28, 36 |
