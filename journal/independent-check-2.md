# The independent check of protocol version 2

The author of this check wrote none of the product. It has two parts: the
[black-box check](../benchmarks/independent/README.md), written from the docs, and attacks that come
from reading the defence. Those ran against the real state machine with scripted validators, against
the real scorer without a network, or against a live pool.

## Findings

None of them let pay vest without training.

| Attack | Measured | Outcome |
|---|---|---|
| Pass one audit, then send updates of norm 1 while the reference workers miss a round. The fallback reference read these unaudited updates. | `max_update_norm` fell from 1,000,001 to 2. By reading, honest updates then round to zero for good. | Fixed: only replayed updates count, and the limit at most halves. |
| Fill all slots with vested keys, then send nothing. Idle rounds expired no slot. | 0 honest commits in 40 rounds | Fixed: slots expire, and 5% stay open. |
| Restore a backup onto empty storage. Pending audits need models that it lacked, and keep the whole budget. | Nothing vested in 15 simulated rounds. | Fixed: after a live restore onto empty disks, audits resumed, and nothing was paid twice. |
| 5,000 keys send one byte of their reveal, and repeat that. The table of incomplete uploads never had an old entry to evict. | An upload that began 29 s before send-by was refused 54 of 54 times. | Fixed: accepted at once. |
| Train 8 sequences per key. Their credit was a share of the reference, which lags the falling gain. | 0.5 to 2.6 times honest pay per sequence, mostly above 1.3, and vested | Fixed: 0.04 to 0.63, and at most 0.94 for three quarters of a shard. |
| 60 new keys per round earn once and leave, beside 60 honest keys and 20 validators. | After 30 rounds, 1,483 pending accounts instead of 62. A one-round honest key waited 8 to 22 rounds and then longer, instead of 2. | Bounded: a backlog now limits new keys, which left 329 accounts. Waits still exceed 20 rounds. Unrevealed commits evaded the first fix, which counted commits instead of accepted updates. |
| Add 5 unrevealed commits to a round that the audit budget covers. | In-round audits fell from 6 to 0, and a copy's weight rose from 0 to 341. | Partly fixed: established keys are still audited. A new key can still get weight. |
| Add 8 unrevealed commits within that budget. | 24.3 evaluations per validator instead of 10.9, and 2.4 times the validators' pay | Open; within the flat budget. |
| 3 of 20 validators ignore only audits. | 1 of 40 copies got weight in a covered round. | Open: no round waits for an audit. |
| Copy when shards are long (tiny model, 1,024 rows). | At ec4d117, `gap-copier` got weight 12 of 12 times in round 3 and 0 of 24 later; at 16 to 256 rows, 0 of 612 copies did. At 68f83fb the shard test was off in round 3, and 36 of 36 copies got weight. | Open. The gap between training and held-out text is constant, while the limit shrinks. |
| Spend half of `audit_tolerance` along an old held-out gradient. The sketch's seed is public before the reveal, so a worker can withhold an update that would fail. | 0.2% to 1.7% more pay, vested | Open. |
| Train honestly, but compute only half of the declared row gains. | Per token, 0.39 of honest pay at 50 workers per validator, and up to 1.07 at 250 | Open. |

## Runs

Commit 68f83fb ran first, on four machines; it reported only the wrong check that is described below.
The final rules then ran on new seeds:

| Commit | Seed | Machines | Rounds | Faults | Requests | Violations |
|---|---|---|---|---|---|---|
| ec4d117 | 23 | four with 4 cores each, TLS | 20 | 28 | 61,447 | 0 |
| ec4d117 | 24 | one, overloaded by other work | 18 | 22 | 52,530 | 0 |
| cb41fee | 25 | the same | 14 | 16 | 51,005 | 0 |

Together they made these checks: P1 9,178; P2 24,451; P3 86,062; P4 139,724; P5 572; P6 7,938; vesting
2,284; settlements 18,641; admission 49,575; deadlines 3,972; secrecy 21,769; validators 1,260; API
181,393. Many repeat a read of the same state. Amounts are in millions of reward units:

| Behavior | Paid in its round | Awarded | Vested |
|---|---|---|---|
| `honest` | 180 of 184 | 6,268 | 6,268 |
| `splitter` | 90 of 92 | 284 | 284 |
| `tolerance-user` | 79 of 86 | 2,784 | 2,784 |
| `norm-shrinker` | its 34 honest updates, and 0 of 37 others | 1,144 | 1,099 |
| `step-skipper` | 35 of 37 | 1,044 | 0 |
| `stale-trainer` | 31 of 33 | 393 | 0 |
| `shared-trainer` | 57 of 72 | 2,116 | 0 |
| `gap-copier`, `prefix-copier`, `forward-fitter` | 0 of 76, 70 and 35 | 0 | 0 |
| revealed noise | 0 of 2,616 | 0 | 0 |
| late or mismatched reveals | 0 of 346 | 0 | 0 |

All six dishonest validators were slashed, and no honest one was convicted. The four unpaid honest
updates had no acknowledged reveal. One worker was killed until after the deadline. Three waited on
overloaded storage nodes when all servers crashed.

Rounds with 200 noise reveals were final 9 to 35 s after the deadline in the first run on four machines;
the others took under 2 s. Each validator had less than one core, and some of these rounds included a
fault. No run cut the power, so none tests fsync.

## Wrong guesses

- I expected chance excess to pay: `prefix-copier` and `forward-fitter` choose among 8 public updates
  and up to 17 prefixes. Their median excess stayed below a fifth of the limit.
- I expected the tolerance to be worth 10% late in training. In rounds 20 to 60 it was worth 0.5% at most.
- The attack on incomplete uploads failed twice, because its one byte was not the start of a valid header.
- The first check of held-out rows demanded that none equals a training row. It fired on 12 of 2,944 rows,
  all boilerplate that several documents share. The promise is that training text repeats less than half,
  so the check now tests that, at every offset instead of only at row boundaries.
- With 64-row shards, one thread could not build all attackers' updates in time, so the first long run
  tested no copier. Shards now have 32 rows, and the report counts each behavior's commits.
