# A small pool on a real task

**Problem.** With SmolLM2-135M-Instruct, 4,000 chats and four workers, a pool answered 27 of 50 tickets after 33 minutes and 5,400 CPU seconds. Plain PEFT answered 46 after 108.
Workers trained 13% of the time. The goal was tuned PEFT's accuracy within ten times its CPU seconds. **It is missed by a factor of at least three.**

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

**Not tried.** A covered round replays every update, so it could omit the declared gains and the screening: about a quarter of its time. Logits only for loss targets and a shared prompt prefix would
save more, but change the rounding of existing pools' known answers. Ten times also needs the four workers to learn more than one does.
