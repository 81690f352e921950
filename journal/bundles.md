# Bundles, corrections, and a vote that overlaps grace

## Problem

In a [full-size round](where-time-goes.md), 99% of the workers held the model 5.7 s after the seal. Three storage nodes received all 1,200 range sums, and one
of them held the seal. Sums had two mechanisms: one per leaf for small updates, and one per validator with previews. Once committees read previews at every size,
only the summer holds an update, so the second had to serve all sizes. It was tuned for full links, and took 1.1-1.6 s from the last score to the last leaf sum at 2.2 MB.

## Design

- **As few bundles as the rate allows.** A sum has twice the bytes of an update, and is read two to four times. A wave opens a further bundle only when the planned
  downloads of all others are 0.8 s or three updates long, at a quarter of the declared rate.
- **Corrections.** Sums are linear, so a changed weight is one more term, with the difference as its weight. No sum is withdrawn, which removed the code that
  moved updates and invalidated groups. Every later stage can then start from estimates, and only finality waits for the locks.
- **A late sum competes with its parts.** Its assignee keeps it, so a wrong suspicion costs bytes, but no time.
- **Range sums go to all nodes.** The three joining nodes copied two thirds of them anyway. They now copy only the accepted ones.

A step vote runs behind a validator's reports, in jobs of 512 tokens, so that it cannot make an honest member miss its grace. It does not start early in a covered round or under
open training: there it delayed the replays that decide the weights by as much as it gained (368.4 s against 368.5 in one test).

## Each change by itself

Seconds from the deadline to finality in `benchmarks.simulate_rounds`, for `mixed` and then `stall_selectively`, on seeds 20 and 21, which tuned nothing. Both sizes have
`--rounds 1 --late-pauses --straggler-ms 300 --reveal-ms 800 --hop-ms 110 --part-ms 3 --committee-size 9 --quorum-size 5 --storage-nodes 100`. The small one adds
`--entry-ms 0.25 --link-mb-s 75`, and the large one `--entry-ms 0.1 --link-mb-s 200 --declared-mb-s 300 --slowdown 0.6`. Storage has fixed delays, and workers' downloads are not simulated.

| Without | 20,000 x 2.2 MB, 400 validators | GB of sums | 4,000 x 40 MB, 80 validators | GB of sums |
|---|---|---|---|---|
| Nothing | 3.89, 3.74, 3.90, 3.74 | 2.4 | 9.19, 9.08, 9.50, 9.70 | 22.9 |
| Splits; a late sum gets further assignees | 4.13, 3.69, 4.86, 6.43 | 2.2 | 9.87, 10.17, 9.49, 11.39 | 21.7 |
| Few bundles; one per validator and wave | 4.02, 4.04, 4.02, 3.98 | 5.9 | 9.87, 9.97, 9.80, 9.95 | 27.7 |
| 4 seats in a large pool; 8 | 4.11, 4.12, 4.13, 4.11 | 2.4 | unchanged | |
| Splitting the sum of a validator that owes its reports | 3.89, 3.82, 3.90, 3.74 | 2.4 | 9.19, 9.43, 9.48, 10.27 | 22.8 |
| Estimates from two reports; from a quorum | 3.94, 3.74, 3.96, 3.74 | 2.4 | 9.21, 9.28, 9.52, 9.73 | 23.0 |
| The mean and the vote before the last lock | unchanged | | unchanged | |

I expected the last row to be the largest. In these rounds, the leaves lock before the sums end. It pays when grace is long: with 5 s, the step is chosen
within 1 s, and the round is final at the last lock.

On seeds 10 and 11, colluders that ignore or corrupt their sums add up to 0.7 s at 2.2 MB, and **up to 2.3 s at 40 MB**. A replacement there downloads 160 MB and uploads 80.
A sum is late at 1.5 times its peers' third quartile. With their ninth decile, five seeds ended their ranges at 5.6 s on average, against 5.3; with the median at 5.2, but real machines vary more.

## The modelled backlog

With 40 validators that are 3-6 times as fast as declared, 15% silent colluders added 11.5 and 7.9 s (seeds 0 and 1). The scheduler believed the model, so it closed no wave in the
last seconds, and backups measured the whole round after the deadline. It now compares the gradient votes' times with the declared ones. In a fast pool, it closes both waves, and
replaces silent members early if their grace would end after the deadline.

| | Seconds that silence adds |
|---|---|
| Only the second wave | 12.2, 8.3 |
| Only early backups | 7.7, 5.3 |
| Both | **1.9, 1.5** |

My first version did so in every pool, and a merely slow one then drew backups for 23 of 128 leaves.

## Arithmetic

CPU ms, the best of three to five runs on a busy machine. `merge.py` keeps the plain formulas of the model, with which `verify` and the tests check the kernel.

| | 2.2 MB: NumPy, kernel | 40 MB: NumPy, kernel |
|---|---|---|
| Model and velocity from the mean | 4.7, 0.9 | 111, 32 |
| Unpacking the mean | 0.95, 0.37 | 23, 8 |
| A sum of 11 updates | 12.0, 5.0 | 229, 83 |

A client therefore no longer computes the likeliest model during the vote. It holds the packed mean, 26 MB at the large size, instead of 200 MB.

## On 105 machines

One round had [a bug](bugs/sum-task-without-inputs.md) that cost an estimated 2.5 s between the scores and the leaf sums. From the last leaf sum on:

| Step | Seconds | Where they go |
|---|---|---|
| Range sums | 0.57 | An assignee computes for 0.08 s. An upload is stored in 0.17 s, and in 0.68 at p99, against 14.8 before. |
| Join | 0.45 | 0.1 s to copy, 0.1 to add, and the log |
| Step vote | 1.46 | In the median, 0.40 s until a voter has its task, 0.26 for the mean, 0.50 to compute, and 0.19 for the log. Step 0 took 0.20 s to compute on idle machines. |
| 99% of the workers hold the model, from the logged mean | 3.5 | **Processors.** The machines are 87% busy; a key costs 18 ms in its own process, 5 in storage, and about 10 in the tunnels. |

So delivery, not the vote, ends the round where 200 workers share a machine: it needs about 2 s of all cores. The lazy and compiled unpacking came after this run.

With 480 updates of 40 MB on 12 shared machines (dfe6afa8), the seal came at 23.9 s, and **99% of the workers held the model 20.4 s later**, where the simulation has about 8 s to finality.
A machine carried about 150 MB/s, half of the declared rate, and the sums' transfers had waited behind the reveals: one upload took 17 s. The leaf sums ended 9.8 s after the seal,
the ranges took 1.3 s, the join 0.8 and the vote 3.5. Delivery took 8.5 s from the mean; 1 GB per machine at that rate needs 7.

## On one machine

`one-machine.toml` on 32 virtual cores, whose host was busy. Every run passed `verify` and the checks. **The goal of 10 s is missed in the worst run.**

| Commit | Commit window, s | Seal | Scored | Mean | Final | 99% of the workers | Timely reveals refused |
|---|---|---|---|---|---|---|---|
| 121e1e59 | 177 | 17.0 | 24.9 | 20.9 | 25.0 | 25.3 | 55 |
| d44eadf5 | 125 | 1.8 | 4.0 | 3.5 | 6.9 | 7.2 | 0 |
| d44eadf5 | 125 | 11.6 | 13.7 | 12.8 | 18.4 | 18.8 | 11 |

The seal decides. About 100 reveals a second reach four storage nodes, and then three; in the last run, the slowest waited 10 s before their copies. I could not reproduce that with
`benchmarks.storage_burst` at the same rate, or with a smaller model. From the seal on, each validator evaluates three steps on one thread, at 1.7 s each.

The first run also showed that step 0 was a single job whenever a round had previews, so the last reports waited behind it. Its jobs now follow the adapter's rank.

| Not built, or not kept | Why |
|---|---|
| A running total at the joining nodes | It needs 160 MB at the large size, and a node's memory must not depend on the model. In a file, it would save little of the 0.3 s. |
| One level of sums, by coordinate | Every reveal would need a digest and a checksum per range, or a wrong range could not be attributed. |
| A shorter code for the mean | A real one has 8.8 bits of entropy per value, against the format's 10.1. Adaptive widths reach 9.4, and decoding Huffman codes would cost about what it saves. |
| Deliver the mean of the early waves at the seal, and later only the difference | About 3 bits per value would remain, and 0.7 s be saved (calculated). It adds 40% to the bytes, just when the sums need the links. |
| Fewer voters | A lead of 10 has the risk of a majority of 41, but needs nearly as many evaluations, and those of the slowest voters too. |

## Rules in version 5

A merged update has a weight of up to 1,023, by its credit. One validator downloads a *bundle* of updates as they
arrive, and sums it once two agreeing reports estimate each weight. If a weight then changes, a later sum adds the difference. A late sum
competes with up to six sums of its parts. Other validators add each wave's sums in up to 40 ranges of coordinates. Three storage nodes each join those and divide by the total weight,
rounding to int16. If they cannot, the sums are repeated and sent to each of three nodes in turn.

Votes measure the loss of step 0 and of each candidate step on another fresh batch, in up to four parts. The
largest step wins that lowers the loss to within 0.03 nats of the best one's: after a greater overshoot, honest
updates only undo the step and fail the shard test. If none does, the model is unchanged, the velocity is reset, and
accepted updates are still paid. The model's bytes depend on neither CPU nor order.

The vote starts on the mean of the estimates, except in a covered round or under open training. Finality needs every lock, and a vote on the mean of the locked weights.
