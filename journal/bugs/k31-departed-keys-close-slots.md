# K31: departed keys closed an almost empty pool

- **Found by:** a tester who did not write the code.
- **How it showed:** 78-100% of honest newcomers got `pool_full` with at most 60 of 2,296 slots in use.
- **Cause:** To bound the pending state, admission slowed to half the audit rate once departed keys awaited ten rounds of audits.
  With eight validators, that was 30 to 120 keys: far less state than a coordinator can hold.
- **Fix:** In version 4, a backlog of audits costs time instead of slots. Only the ledger's size limits admission, at 50,000
  accounts beyond the capacity. Every second audit goes to a key that earned in the last round, and `status` warns from ten
  rounds of backlog. No pay expires.
- **Test:** `tests/protocol/test_audit_backlog.py`

## Measured

Eight validators and 80 workers, of which 15% change per round, beside eight false keys that change in every round. The state machine
with scripted validators ran 200 rounds, with one seed.

| Replays per validator | Refused newcomers | Accounts, checkpoint | Rounds between a staying key's vestings | The same without its share of the audits |
|---|---|---|---|---|
| 8 | 0 of 2,400 | 3,464, 4.4 MB | 12 | 33 |
| 2 | 0 of 2,400 | 4,067, 4.8 MB | 30 | 65 |

On a running pool with that workload, the tiny model and two replays per validator, 0.3.0 refused 244 reservations in ten rounds, from the fourth on.
Two runs of the fix refused none. After `replays_per_validator` was raised, all 171 honest keys vested their whole awards, the 80 false
keys nothing, and `verify` passed.

## What remains

A key's pay needs at least one audit, or a key that always cheats could vest. If more keys leave than are audited, for ever,
then the state grows without bound, or pay is dropped, or newcomers are refused. The pool refuses, since a worker learns of that
before it trains. The workload above reaches the limit after about 2,500 rounds, and 20,000 workers with that turnover and
400 validators after about 20 (both calculated). From then on, each account that closes opens one slot.

| Not built | Why |
|---|---|
| Let the smallest amounts of departed keys expire | It never refuses. But most honest keys that leave then lose their pay, and false keys can displace them. |
| A lottery between departed keys | It keeps each key's expected pay, and still takes most keys' whole pay. |
| Keep the overflow outside the state machine | The same queue in another file. |

## Cost

- Keys that leave wait longer: the runs above left at least 281 and 1,326 rounds of audits, which a stopped pool must still run and pay
  its validators for. Refunds wait for those audits too, so false keys can delay them further than before.
- A full ledger of 75,000 accounts takes 66 MB of a checkpoint and 0.2 CPU seconds per round, against 22 MB and 0.05 s for 25,000.
