# A small pool on a real task

**Problem.** With SmolLM2-135M-Instruct, 4,000 chats and four workers, a pool answered 27 of 50 tickets after 33 minutes and 5,400 CPU seconds. Plain PEFT answered 46 after 108.
Workers trained 13% of the time. The goal was tuned PEFT's accuracy within ten times its CPU seconds. **It is missed**: [the second attempt](#second-attempt) reaches 95% at 13 and 22 times PEFT's CPU seconds, and not PEFT's 99% to 100%.

## Closing windows early

| Option | Outcome |
|---|---|
| Move the reveal deadline forward with the commits | Not built: a client that has committed may sleep until the published time. |
| Move the deadline to now, and let storage confirm it | Not built: an outage could then extend a window in which nobody is missing. |
| **Make it final at once** | Chosen. The log has every message that could count, so no late one can. |

A sampled round must not close with its last commit: fast workers would end it before the replays, and it would fall back. It waits for their estimated end, which is public.
In the live run below, each reveal window closed within 1 s of the commits, and rounds took 232 to 318 s on four overloaded cores, against 540 s of windows before.

One key that reserves and never commits holds the window open, and a large pool always has one. A worker then trains [54% of the time, not 85%](../docs/performance.md#pace).
To reach 85% there, the shard would have to fill the window. A worker that is 5% slower than `init`'s machine would then never finish a shard, and never be vetted.
By calculation, even a worker of that very speed stops at 75%, since it keeps the commit's margin and a fifth of its file's time in reserve.
Not waiting for a key that missed its last commit would cut off a slot, and a new idle key costs only a ticket.

## Reusing held-out batches

The pool above had batches for 15 rounds, or 0.9 epochs. A segment without unused batches can now supply used ones at random. Starting again at its first batch would make the step batch predictable.
Under open training, workers could train on them, so the parameter is refused there. What reuse costs in loss has not been measured.

## Where the CPU time goes

`benchmarks.small_pool`, whose two tasks are generated and model-labelled. Rows have about 30 tokens. One core of a shared machine, in CPU seconds:

| | |
|---|---|
| PEFT, per row, in batches of 8 with AVX-512 | 0.31 |
| The pool's step, per row, in batches of 4 and of 8, with its pinned AVX2 kernels | 0.58, 0.53 |
| Declaring a row's gain | 0.54 |
| A preconditioner, in each of seven processes | 14 |
| A live round of 4 shards of 52 rows: workers, validators, servers | 290, 490, 15 |

Each row is trained, declared and replayed twice, which makes seven times PEFT's cost. Preconditioners, the pooled gradient, screening and the step search add about as much as two thirds of that.
So the budget holds two rounds, or 416 rows, of which each worker sees 104. PEFT needs 512 in sequence. Matrix products take most of a step, at about 54 GFLOP/s, so the kernels have little slack.

## Learning per row

A prototype of the round with equal weights, four workers and shards of 44, on another seed than the results. Exact answers of 64, after each round. One run each; they differ by chance as much as by setting.

| Setting | Tickets | Commands |
|---|---|---|
| Rate 0.0009, which `init` found | 2, 19, 25% | |
| Rate 0.002 | 16, 12, 80% | |
| Rate 0.003 | | 5, 6, 34% |
| Rate 0.004 | 16, 19, 42% | |
| Rate 0.0014, batches of 2 | 16, 20, 64% | |
| Rate 0.002, no momentum, steps of 1 and 2 | 16, 30, 55% | 2, 14, 28% |
| The same with shards of 80, and rate 0.0015 for tickets | 27, 56% | 16, 66% |
| Rate 0.002, no velocity after a round that halves the loss | | 0, 16, 36, 80% |
| One worker, shards of 128, no momentum, rate 0.003 | 16, 77% | |

**Chosen:** the rate search's target grows with a loss above 3 nats. These tasks start at 8 to 10, and the rates became 0.0015 and 0.0018. Text is unaffected.
Dropping the first round's velocity gave a lower loss in round 2, but no better accuracy in round 3, and was left out.

**Wrong guesses.** We took 86% at a rate of 0.003 for tuned PEFT, and set the pool's run to stop there. At 0.006, PEFT reached 98%. We also expected the prototype's 80% in round 3 from the live pool, which needed six rounds.

## Result

| Task | PEFT with 512 rows at rates 0.001, 0.003, 0.006 | The pool, by round |
|---|---|---|
| Tickets | 35, 86, 98% in 151 to 161 s | 21, 21, 12, 12, 46, 89%, in 4,754 s |
| Commands | 27, 97, 100% in 169 to 177 s | 0, 0, 5, 12, 62, 95%, in 4,505 s |

PEFT with 256 rows at 0.003 reached 26% and 19%. In the tickets' run, other load cut six of the 24 shards short. In the other, it cut those of the first two rounds to 8 to 16 rows.
Both runs were stopped after round 6, below PEFT's best accuracy, at 31 and 27 times its CPU seconds.

## Second attempt

| Change | Gain by itself |
|---|---|
| A pass computes each distinct prefix once, skips padding, and has logits only for targets (`model/positions.py`) | One run each: 16 rows of steps took 7.1 s instead of 10.0, and a preconditioner 9.3 instead of 13.2. The gradient differs by 1e-6. |
| Answers with a loss above 6 nats get three times the searched rate, steps of 1, 1.5 and 2, and no momentum | See the prototype below. |
| A small pool screens like a full one (`extra_evidence_percent` 0), since a passed replay overrides the tests | One checked row per update and member instead of six. Not measured by itself. |
| The commit window is 8 times a worker's time instead of 4 | With `up` on four cores, no shard of 20 was cut short, against 8 of 24 in a run that also shared its cores with PEFT. |

Skipping rounds differently, so it is a field of the job's model, and earlier jobs keep their known answers. It works in the linear layers, not through an attention mask, so it needs no knowledge
of the architecture; `init` still compares the losses. Declared gains need each row's own backward pass, and share no prefix. They did not get faster (7.4 and 9.2 s, on noisy cores), so
`init` times a gradient without skipping, and a worker reserves more time for its first file.

The prototype used bfloat16, equal weights, four workers, shards of 52 and 64 test rows. One run each, on other seeds than the results. It has no momentum unless noted.

| Setting | Exact answers by round |
|---|---|
| Tickets, rate 0.002, 0.004, 0.006, 0.009 | Round 3: 47, 81, 86, 81% |
| Rate 0.002, damping 0.02 and 0.002 instead of 0.2 | Round 3: 42, 34% |
| Rate 0.004, damping 2 | 12, 28, 81% |
| Rate 0.004, momentum 0.5, steps of 0.6 and 1.2 | 8, 12, 83% |
| Rate 0.004, shards of 32 in batches of 2, steps up to 3 | 14, 34, 62, 89% |
| Rate 0.005, another seed, damping 0.2 and 1 | 19, 25, 72, 84% and 19, 30, 88, 100% |
| Commands, rate 0.004 | 3, 67, 100% |

So the rate matters. Dropping momentum was not shown to help, and was not compared with 0.8 at this rate. More damping deserves a study.

| Task | PEFT at rate 0.006, with 384 and 512 rows | The pool, by round | Its CPU seconds |
|---|---|---|---|
| Tickets | 99% in 116 s, 98% in 164 s | 9, 16, 33, 92, 96, 96% | 521, 1,032, 1,580, 2,128, 2,507, 3,001 |
| Commands | 100% in 128 s, 100% in 168 s | 4, 41, 95, 96, 97% | 484, 1,037, 1,607, 2,039, 2,497 |

One run each, on the same four cores of a busy machine; every round verified. The tickets' run still had the shorter window, which cut the shards of rounds 2 and 5.
A round costs about 500 s instead of 790. Validators use 55% of that, workers 43%, and servers 2%. By py-spy's samples of an earlier run's start-up and three rounds:

| Activity | Share |
|---|---|
| Two replays of each shard | 29% |
| Seven preconditioners | 18% |
| Declared gains | 17% |
| The workers' steps | 16% |
| Known answers at start-up | 8% |
| Losses of the steps and of the evaluation set | 4% |
| Pooled gradient, row checks and slices | 3% |
| Servers, loading and idle loops | 5% |

**Wrong guesses.** We took 512 rows for PEFT's minimum; 384 do, and fewer were not tried at this rate. We again expected the prototype's pace from the live pool, which needed a round more for the tickets.
Both runs then stayed at 96% to 97%. The high rate may cause that, since nothing decays it without `max_rounds`; that was not tested.

**What is left.** Ten times PEFT buys two and a half rounds. Four workers learn little more than one, and each row takes four passes, so the rows alone cost about 16 times a single process's.
A covered round could omit the declared gains, but a worker does not know whether its round will be covered.
