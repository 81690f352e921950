# The full storm

## Roofline

Measured on the rented machines (KVM, AMD EPYC family 26, links through user-space tunnels), four
machines of each size sending to each other for 5 s:

| Cores | Link, each way | Cores that the tunnel uses | fsynced writes |
|---|---|---|---|
| 2 | 172-240 MB/s | 1.6 | 192-267 MB/s |
| 4 | 216-389 MB/s | 2.0 | 204-222 MB/s |
| 8 | 244-367 MB/s | 2.0 | 191-232 MB/s |

Links do not grow with the machine, so the storm uses 200 machines of 4 cores instead of 100 of 8.
One core does 110-173 GFLOP/s in float32 through oneDNN and 36-66 through MKL. One evaluation takes
0.83-1.44 s, and 256 tokens through an update about 40 ms. A round trip takes 3 ms.

Per machine (2 validators, 1 storage node, 100 worker keys), for 2.2 MB updates:

| Resource | In the last 30 s | At the peak | Limit |
|---|---|---|---|
| Link (1 upload + 1 copy + 7 seats) | 1.39 GB | 92 MB/s | 320 MB/s |
| Disk (2 copies) | 0.31 GB | 21 MB/s | 210 MB/s |
| Hashing | 1.39 GB | 0.02 cores | |
| Model passes, per validator | 245 updates | 16 a second | 25 a second |

No resource is saturated, so an ideal system has no backlog at the deadline, and the limit is the
chain of dependent steps:

| Step | Limit |
|---|---|
| Seal, reports, one jury (41 reads from 2 holders, one update with its challenge) | 0.3 s |
| Leaf sums (24 ms, 4.4 MB up) and three inner levels (35 MB down, 4.4 MB up, 10 ms) | 0.45 s |
| The mean to 205 voters, and one evaluation | 1.05 s |
| Build, replicate and fetch the model | 0.1 s |
| 10 log appends | 0.1 s |
| Total | 2.0 s |

The roofline leaves out two things that turned out to matter more: the grace period for silent
validators (0.9 s for three silent seats), which is a safety requirement, and the coordinators' CPU.

## Rehearsals

Guess: the network is the first bottleneck. It was not, at any scale.

**2,000 workers, 40 validators, 20 shared machines.** Final after 15.8 s, of which 11.4 s were the
validators' backlog: two passes of 240 tokens per update cannot keep up with 16 updates a second.
One pass of 256 tokens that yields both score and divergence, together with the next change, gave
9.5 s. The two were not timed separately on the cluster.

**Page faults.** Copying an update into memory that the virtual machine had never touched took
8-11 ms, against 1 ms in recently used memory, and the event loop held the GIL meanwhile. Validators
now write to their buffers when commits close. Guess: raising glibc's trim and mmap thresholds would
speed up model passes. It changed nothing beyond noise (54-96 ms against 49-95 ms per update).

**20,000 keys with the tiny model on 18 shared machines** was meant as a cheap test of the
coordinators. It measured something else: each storage process got ten times the storm's request
rate and stalled, which extended the window by about 35 s. It is not a useful rehearsal.

**The first full-size round** (206 machines, shards cut to 16 sequences to save training time, hostile
reveals timed to the last instant) was final after 21.4 s, and at a client after 23.2 s. The
per-second load showed three periods:

| After the deadline | Machines | Cause |
|---|---|---|
| 0-3 s | links at 80 MB/s | the last updates, as planned |
| 3-8 s | idle | the writing coordinator was at 95% CPU |
| 9-17 s | links at 130 MB/s, about 180 GB in all | probably leaf sums computed by validators that had to download the leaf |

Both were hedging that fed on itself. Clients repeated a request at another coordinator after 0.5 s
of silence, so a busy coordinator got several copies of each report: it refused 2,911 and accepted
631. Sum seats started on a fixed delay, so when the log was 2 s behind, all seven ran, including
substitutes without the leaf's 77 MB, and a timeout added seven more. Changes:

- A client does not hedge while the node answers its other requests.
- The state machine adds sum seats, from the latency of recent sums, and uses a validator without
  the leaf's updates only after a timeout.
- The writer collects entries for 20 ms instead of appending about 150 batches a second.
- A validator measures a jury's update ahead of its backlog.

A full-size round costs about 90 core-hours, so these four were measured together, not one by one.

## The measured storm, and what is left

With those changes, three rounds were final after 9.6, 10.4 and 10.9 s. In round 1:

| Stage | Time | What would shorten it; none of this is built |
|---|---|---|
| Seal, and half of the reports | 1.6 s | Reporting before the seal. Without garbage collection on the critical path and with clients kept off the writer, a later round took 0.9 s. |
| Grace, juries, spares | 4.2 s | Spares that hold a leaf's updates in advance, at the cost of bandwidth |
| Four levels of sums | 1.9 s | Splitting by coordinate range: two levels, but 29,000 requests |
| Step votes | 1.7 s | Splitting the batch among voters |
| Model stored, and fetched beside 20,000 other clients | 2.5 s | Sending the 2.2 MB mean instead of the 4.4 MB model |

Committee members fetching from each other was not built, because links peaked at a third of their rate.

Round 3's window grew by 7.2 s without an injected fault. The logs were not kept, but
[extensions could chain](extensions.md), which has since been reproduced and fixed.
