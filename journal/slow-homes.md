# Slow homes, and a worker's cost of the mean

**Problem.** In three rounds of a quarter of the storm (5f9651c1), 99% of the workers held the model 1.4, 6.0 and 4.5 s after finality, and half of them after 0.6 s.
The two long tails came from one or two homes each. They were [probably receiving repairs](bugs/repairs-starve-the-mean.md), and few of their workers left.
**Each gain by itself was measured on one shared machine, at a load average of 15-45.**

## Where the time went without a fault

| Seconds after the mean was logged | Event |
|---|---|
| 0.2-0.3, 0.5-0.7, 0.85-1.0 | The nodes of the three sites have it. The slowest site's voters get it as late. |
| 2.1, 3.6 | Half and 99% of the workers have it. A machine then spends about 1.4 CPU s in its tunnel, 1.3 in workers and 0.85 in storage. |
| 3.9 | The final entry |
| 4.2, 4.5, 5.3 | The first, half and 99% of the workers have the model. The last are those of one busy machine. |

## The relay comes first

The guess had been that pacing at `storage_bytes_per_s` keeps a node's link free. But those machines carry half of that rate, and a socket's buffer of 4 MB takes a whole mean.
So a node had 200 transfers in its kernel within a second, and a child in the relay tree was one more. Locally, a node got the mean 1.5 s late in that way.

A node now holds its workers back until its children have acknowledged the mean: for at most 0.4 s and four transfer times, since a child may be silent.
Nine nodes at half of their declared rate, 180 keys, and six rounds each in alternating runs; both with the rule of the next section:

| Seconds after the mean | Median key has the model | Last key | Keys that moved |
|---|---|---|---|
| Before | 1.91-3.39 | 2.87-4.56 | 13-71 |
| Children first | 1.76-2.57 | 1.93-3.36 | 0 five times, and 19 |

**A starved parent.** In a later round on real machines, a root had lost 60% of its processor. Four of its children got the mean after 1.5-1.8 s, and most other nodes within 0.5 s.
A child left only a parent that was silent or far below the declared rate. It now also reads from the substitute after 0.3 s and four transfer times, which costs at most one more copy of the mean per node.
With one of three roots held to 2% of a core, the last key of its children had the mean after 0.36, 3.35, 1.43, 3.37, 0.43 and 3.39 s before, and after 0.37-0.47 s now.
With a slow link instead, three rounds each showed no difference beyond their noise.

## Leaving a slow home

| Option | Assessment |
|---|---|
| A worker hedges sooner | Not built. It cannot tell a slow home from a busy pool, in which every worker would add a handshake and repeat its bytes. |
| A node compares itself with `storage_bytes_per_s` | Not built. Healthy machines reach half of it, and slow ones a quarter. |
| A node limits its unacknowledged responses | Not built. Workers with slow links would occupy the slots. |
| Backlogs in heartbeats, as for reveals | Not built. Each answer would take a log cycle, beside the votes. |
| **A node asks four peers** | Its link probes and copies keep connections to them. |

A node's backlog is its unacknowledged responses over its mean rate since the first one. The current rate would count a few slow workers as a long backlog.
Above 1.25 times the peers' median plus 0.8 s, it refuses the responses that have not started, and resets those with the least progress. Workers then take their next node, as after any failure.
It keeps eight started responses and all that are half done. A rejected response counts until it ends: a test failed twice in about 170 loaded runs, probably since one had started just before its refusal. A peer that is silent, lacks the mean or has no rate yet counts as infinitely slow, so doubt moves nobody.

`benchmarks.model_delivery --nodes 6 --keys 180 --link-mb-s 20 --declared-mb-s 40 --voters 0 --vote-s 1.5`; seconds from the mean until the last key has the model, in three rounds of one run each, or two of two:

| One of the six nodes | 5f9651c1 | All changes | Keys that moved |
|---|---|---|---|
| `--slow-link-mb-s 6` | 8.31, 9.26, 6.22 | 4.17, 3.48, 3.53 | 22, 21, 18 |
| `--slow-cores 0.04` | 7.26, 9.78, 8.35 | 4.84, 4.82, 5.30 | 31, 29, 29 |
| Equal nodes | 5.46, 4.81, 3.64 | 2.69, 3.40, 4.07 | 0, 25, 5 |
| Four equal nodes, 56 keys, 20 MB | 8.09, 9.76, 9.60, 7.75 | 5.35, 3.89, 7.52, 5.27 | 2, 0, 0, 0 |

The large mean first gained nothing (8.35 and 8.07 s, against 7.97 and 6.73), until the relay's priority grew with its size. The table predates the substitute's read.
Before the relay came first, one round with equal nodes moved 113 of 300 keys and took 3.75 s, against 2.50. A trace of another such round showed a node whose relay was late. That is how I found the previous section's fault.

In that later round with a lost site, two of 16 homes sent 180 and 190 workers elsewhere, and no other sent any. 99% held the model 1.8 s after finality instead of 6.0, but repairs had also been postponed by then.

## A worker's CPU time

The floor is about 4.5 ms: unpacking 0.2, the step 0.5, the digest 0.7, TLS 0.7, the kernel 1.5, and two requests. CPU seconds of 200 keys from the mean on, in six rounds of alternating runs:

| | Mean | Range |
|---|---|---|
| 0.5.0 | 1.43 | 1.33-1.48 |
| 5f9651c1 | 1.63 | 1.51-1.83 |
| A prepared buffer, and the model in blocks | 1.42 | 1.27-1.55 |

So version 6 had become 14% dearer, and that is undone. I did not find which change had done it. A home needs 4.2 ms per key in all three.
The buffer is allocated when the worker begins to wait, which moves its page faults before the deadline. On the real machines, the two copies into new pages had 42% of a load generator's samples,
so the gain may be larger there. Blocks alone took the computation from 2.5-2.8 ms to 2.0-2.2, with four processes at once.

| Not kept, or not built | Why |
|---|---|
| aiofastnet in workers | Successive rounds suggested 12%. Processes side by side showed 1-9%, so I reverted it. |
| uvloop in workers | It runs due timers before it reads the sockets, so a blocked worker would leave a healthy home. |
| A shorter lossless format | Three real means of 103 updates had 8.5-8.6 bits of entropy per value within each tensor, and are packed to 10.0-10.2. zstd reached 9.2, and its 1.2 ms of further decoding would cost most of what the tunnels save. Bit planes reached 9.4-9.5. |
| Predicting the mean from the velocity, or by a low rank | It would save under 0.1 and about 0.3 bits. |
| Rounding the mean to multiples of 16 | By calculation, it halves the bytes for an error of 4% of the RMS. But it changes what the pool learns. |
| Sending the earlier waves' mean first, and then a difference | Before the seal, it would tell a late sender the others' weighted sum. After it, it gains under a second, needs a second join, and adds bytes on busy machines. |

## What stands in the way

- **Bytes.** 200 means cost a machine about 3.5 CPU s, of which 40% are its tunnel. Slow machines need twice that, and nothing moves their own workers' share.
- **A home that falls silent after the deadline** keeps a worker for up to 3.5 s, plus half of the time since the deadline. One that was silent before is left 2 s after the deadline, before there is a mean.
- Each worker polls 0.5 s after the deadline, and then every 2 s. That is about 0.15 CPU s per machine each time, by calculation.
