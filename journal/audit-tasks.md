# Scheduling replay audits

## Problem

Audits must have a flat cost, delay no round, finish even if a replay takes longer than a round, and never let
colluders make an honest key forfeit. Times and counts are from `devtools/simulation`.

## Deciding without a timeout

An audit ends when matching replays lead all other assignees by n ([scheduler](scheduler.md)). For 15% colluders
the bound is 3.1% at n = 2, 3.0e-5 at 6, 1.7e-7 at 9 (a failure) and 5.2e-9 at 11 (a suspension). The price is
that an absent auditor costs two further replays instead of one. With 400 validators, 5% paused, a fifth of the
updates copied and first audits only, 3,200 replays ended 380 audits per round. With 15% of the validators also
silent, they ended 208. Dropping silent auditors would recover that, but a storage outage would then leave only
the colluders, which need no data to answer.

In 70 pools of 100 validators, 15 colluders passed their own workers and failed all others at once, while 5
validators were paused. None of 1,358 copies passed, none of 2,212 honest updates failed, and 1,048 of the 1,050
colluders were slashed in that round.

## Spending the budget

| 40 validators, 320 replays, audits ended in a round of 15 s | All start at the opening, with a quarter held back | They start as queues drain |
|---|---|---|
| Honest auditors | 40 | 34 |
| 15% guess their replays | 6, with 1 of 6 liars slashed | 20-22, with all 6 slashed |
| Mixed strategies | 21 | 20 |

In the first design, conflicts left every audit half finished and the budget empty. The second was chosen for its
worst case. It loses in such short rounds, probably because waiting for absent auditors delays later starts.

Unanswered replays count against the next round's budget. At first they all did, and three absent validators of
seven then used it up for good. Each validator is now charged at most its own share.

Skipping validators that are still busy would balance the load better. It was rejected: if replays are slower
than rounds, only validators that do not replay are ever idle.

## In-round audits

A small first stage and a confirming second stage would cover more workers. But the result is known only when
the update is revealed, and an attacker reveals last. So in-round audits start at the size that confirms a
failure.

## Not occupying the model

Yielding between optimizer steps would block a task for a whole step, and a second model would double the memory.
The replay thread has a copy of the modules that shares the weights, and waits before each layer while a task is
queued and after the seal. A task never waits for it; at most one backward pass runs beside the task.

## Rules in version 5

An auditor trains the update's shard with its round's model and procedure. It reports linear sketches of the
result and of the optimizer's state, which the published update does not reveal. The audit passes if the
first sketch is within that round's `audit_tolerance` of the one that storage computed from the update. An audit of an earlier
round sketches the state under a new seed, so no record contains its answer. An auditor that repeats a sample's accusation counts neither for nor against any result.

An audit draws consecutive validators of its first round's shuffle, starting where they were drawn least. It waits if the
next one has no replay left. Each is drawn for `replays_per_validator` replays per round: 8, which `init` lowers to about 2
for long shards. In a *small pool*, one with at most `committee_size` validators, it raises it to cover 12 workers. An unfinished audit continues in the next round,
or after 3, 9, 27... rounds if nobody answers.
