# Held amounts, tolerances, stalled audits and the audit budget

## Held amounts

The next pass vested a held half without its second sample. One small honest update therefore released it, and cheating
broke even. With `tests/protocol/test_vesting.py`, whose keys continue after a failure, such strategies got 1.00-1.04 of their
honest awards.

| Option | Outcome |
|---|---|
| Always replay the second sample | Not built. It doubles the audits, and so the wait. |
| Release a held amount only with an equally large one | Not built. It still breaks even. |
| **Draw the next audit's target from the held and the new amount together** | Chosen. Every unit that an audit can release is equally likely to be replayed, at no further cost. All six tested strategies get under 0.93. |

My first version still vested a single new award whole when the held sample was the one replayed. Two strategies
then got 1.01-1.03. Now half of it is held.

The price: a false award that is alone in its audit was always caught, and can now vest when the held sample is drawn. Its
expectation stays negative. Through the state machine, with 2,000 keys and 15% colluding validators, cheating in 1%, 10% or
50% of the rounds earned 0.98, 0.93 or 0.74 per trained update. A key with nothing pending has nothing to lose: its false
update earns exactly zero.

## Tolerance

An audit used the current `audit_tolerance`, so lowering it forfeited earlier work. The ledger now keeps each change with its
round. Storing it in each sample would have changed hashed records. Changes under version 2 are not recorded, because a replica
that starts from an old checkpoint could not know them.

`python -m benchmarks.tolerance_gain` moves an honest update along the gradient of 1,024 training rows, which it counts as free.
A worker knows before its reveal whether the sketch would fail, and then loses only that round.

| Tolerance; tiny model | Extra credit at a quarter, half and 0.6 of it | Passed audits |
|---|---|---|
| 0.003; shards of 64, rounds 1-60 | 0.33-0.47%, 0.84-1.03%, 1.05-1.25% | 100%, 98-100%, 96-98% |
| **0.002**; shards of 16 and 512, rounds 1-10, another seed | 0.12-0.33%, 0.34-0.78%, 0.44-0.96% | 100%, 98-100%, 95-99% |

Beyond half of the tolerance, failures cost more than the gain. A tolerance of 0.0008 would bound even the gross gain by 1%, but
machines with other kernels are 0.00027 away, too close for a sketch of 16 values. The known answer's limit stays at 0.0003.

## Stalled audits

Eight unanswerable audits filled every validator's queue in every round, and nothing vested. Dropping their auditors would let
colluders, which need no model to answer, win a new draw. So a stalled audit keeps its auditors, and is deferred for 3, 9, 27...
rounds, unless nothing else waits. It also quarters the priority of other samples of its round, whose model may be lost. With 40
unanswerable audits and 7 validators, 20 other keys now vest within 10 rounds.

## Budget and validators' pay

A default shard takes 35% of the commit window, so eight replays never fitted: `plan` gave 592 s of work in a round of 540 s.

A rule based on `evaluation_time_ms` was rejected: that is three times the measured time, and allows less than one replay. `init`
fits `replays_per_validator` to its own machine instead, which gives 2, and 343 s. A validator that is over a quarter slower has
less than 20% free. With 20,000 workers, a newcomer now waits 50 rounds instead of 28, and the last key of a launch 151 instead of 82.
Shorter shards shorten both, and the [audit order](audit-order.md) the first.

A split that follows each round's work would let Sybils move pay between workers and validators. So `init` fixes
`validator_percent` where a token earns both the same: for three validators, 70 with short shards and 21 with default ones. In a
simulated pool of four workers, validators did 68% of the evaluations and got 67% of the pay.
