# Using the commit window

**Problem.** With SmolLM2-135M and a 120 s window, a worker trained 8 of 76 sequences and committed with 85 s left.
Its timer took the preconditioner's setup for the longest step and planned 1.5 times that for the next. It also reserved
time for the update file in proportion to the setup, although the file depends only on the trained rows.

The timer now starts after the setup. The reserve is 1.25 times the previous round's ratio of file time to step time.
Two consecutive rounds with the real model and default options on one thread, with CPU time as the clock, and without
the wait for the draw (5% of the window, for a new key):

| Round | Setup, s | Steps, s | File, s | Share of 120 s | Sequences of 100 |
|---|---|---|---|---|---|
| 1 | 35.2 | 32.6 | 31.1 | 82% | 20 |
| 2 | 32.7 | 31.5 | 33.3 | 81% | 20 |

**Wrong guess:** a factor of 1.15. In a live pool on a machine whose load rose sharply during the round, the commit was
late, which loses the whole round. 1.25 is about the most that still uses 80% of the window; it would not survive every such rise.

## A ratio below 1 predicts nothing

The factor is now 1.2, and exact row gains made the file dearer. With `pythia-14m`, three runs in one process gave ratios of
0.68, 0.94 and 1.05 in CPU time: the first steps are slow. Planning with 1.2 x 0.68 makes a slow worker's next commit late,
and in a live pool on a saturated machine, a worker's second commit was. The least planned ratio is now 1 instead of 0.5. A
loop whose file takes half the time of its steps trains for 45% of the window instead of 62%.

In one live round with SmolLM2-135M, a 120 s window and a load average of 75 on 32 cores, a new key then computed for 103 s
(86%), trained 24 of 28 sequences, and committed 11 s before the deadline.

## Late commits in the benchmark

The benchmark sized its window from the training time before round 1, which has no audits. With 30 keys and 14 validators
on three cores (93f4bf7):

| Round | Keys' CPU s in the commit phase | Validators' | Unused of 15.8 s |
|---|---|---|---|
| 1 | 12.8 | 0.7 | 10.6 |
| 2 | 13.0 | 25.9 | 6.5 |
| 3 | 12.4 | 28.4 | 5.7 |

Replays nearly doubled the time to the last commit, against an allowance of 1.4. No key was late in this run, or in one with
60 keys and 12 validators. A replay cost at least 0.56 of a key's work, so the allowance now grows by 0.6 for each replay per key.

## Sizing the default shard

`init` gave the steps 35% of the window, and ignored the preconditioner's public sequences. One run [missed 8 of 24
commits](version-3-measurements.md). CPU time per sequence, relative to the gradient that `init` times, in one run each:

| Model | Gradient, s | Setup | Steps | File |
|---|---|---|---|---|
| Stand-in | 0.091 | 1.46 | 1.05 | 0.99 |
| `pythia-14m` | 0.152 | 1.28 | 1.10 | 1.13 |
| SmolLM2-135M | 2.25 | 1.33 | 1.06 | 1.08 |

The setup and the steps now get 30% together. A worker has 92% of the window; with its reserve, it needs a calculated 71% for the
stand-in instead of 85%, and 62% for SmolLM2 instead of 93%. The price is a fifth fewer rows, and 40 instead of 64 for SmolLM2. The live run
was not repeated.

## Arriving late

A worker that joined late ran the setup and 8 sequences whatever the time, and committed late. It now skips such a round.

| Source of the estimate | Outcome |
|---|---|
| The previous round | A worker that has just joined has none. |
| The known answer | Absent under open training, and one slow start would make it skip every round. |
| **One gradient pass, only after arriving later than the draw** | Chosen. It keeps no state, and costs a punctual worker nothing. |
