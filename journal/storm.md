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

## The measured storm

With those changes, three rounds were final after 9.6, 10.4 and 10.9 s. In round 1:

| Stage | Time | What we then expected to shorten it |
|---|---|---|
| Seal, and half of the reports | 1.6 s | Reporting before the seal. Without garbage collection on the critical path and with clients kept off the writer, a later round took 0.9 s. |
| Grace, juries, spares | 4.2 s | Spares that hold a leaf's updates in advance, at the cost of bandwidth |
| Four levels of sums | 1.9 s | Splitting by coordinate range: two levels, but 29,000 requests |
| Step votes | 1.7 s | Splitting the batch among voters |
| Model stored, and fetched beside 20,000 other clients | 2.5 s | Sending the 2.2 MB mean instead of the 4.4 MB model |

Committee members fetching from each other was not built, because links peaked at a third of their rate.

Round 3's window grew by 7.2 s without an injected fault. The logs were not kept, but
[extensions could chain](extensions.md), which has since been reproduced and fixed.

## Shortening the chain

There was no second full-size run. The instruments were a simulation and small real pools.

### Fitting the simulation

The simulation of the real state machine predicted 5.0 s for a round that took 9.6 s. It got a queue
for the coordinators' processor time, transfer times, urgent jury seats and cancellation
(`bench/simulation/timing.py`). Seconds per stage, on the protocol of the storm:

| | Seal, half of the reports | Other reports, grace, juries, spares | Sums | Step | Store | Final |
|---|---|---|---|---|---|---|
| Round 1, measured | 1.6 | 4.2 | 1.9 | 1.7 | 0.2 | 9.6 |
| Simulated, fitted to it | 1.9 | 3.5 | 1.9 | 1.8 | 0.3 | 9.4 |
| Round 3 (timed reveals), measured | 3.4 | 3.9 | 1.6 | 1.8 | 0.2 | 10.9 |
| Simulated | 1.9 | 3.9 | 1.8 | 1.8 | 0.3 | 9.7 |

It is 1.2 s short on round 3, and it does not model the 2.1 s from finality to a client. The storm
recorded only stage totals, so other constants may fit as well as these.

Wrong guess: the 4.2 s were mostly waiting. In the fit, the coordinators are busy for 3 s with 3,000
leaf reports, 1,400 jury votes and 530 sums, and grace starts later because of that queue. One real
coordinator with 400 scripted validators confirms the order of magnitude: it needed 3.9 s from the seal
to the last lock, on a shared machine.

### Each change by itself, simulated

`python benchmarks/simulate_storm.py --strategies mixed`, with each commit's change applied alone to
the fitted simulation. Seconds from the deadline to finality: mean (worst) of seeds 10-15. Choices were
made on seeds 0-5.

| Change | Storm | Timed reveals | 2 s evaluations |
|---|---|---|---|
| None | 9.4 (9.9) | 9.7 (10.1) | 10.9 (11.9) |
| Reports that are ready together share a request | 8.5 (8.7) | 9.4 (9.8) | 10.1 (11.2) |
| Inner sums take whichever sums are done | 8.5 (9.2) | 8.8 (9.0) | 10.1 (10.8) |
| Step votes on halves of the batch, step 0 during the sums | 8.7 (9.3) | 9.2 (9.4) | 9.8 (10.8) |
| Spares beside grace, on 24 parts instead of 8 | 8.7 (9.3) | 9.0 (9.4) | 10.2 (11.1) |
| All four | 6.6 (6.8) | 7.0 (7.5) | 7.4 (8.3) |
| And two step candidates instead of four, so quarters of the batch | 6.2 (6.4) | 6.6 (7.2) | 6.8 (7.7) |

The conditions for a lock did not change. The busiest validator stayed at 43-44 evaluations. The worst
single strategy is slower than the mix: 9.0 s with timed reveals, and 9.8 s for `dissent_in_sequence` at
2 s. The growing tree gains nothing in a calm round, where all leaves lock together.

### Real processes

`small-storm.toml` (100 validators, 400 workers, evaluations padded to 1 s) on an idle 32-core machine,
63cff45 against f773658, alternately. Seconds, for three runs each:

| | Before | After |
|---|---|---|
| Deadline until 90% of the reports | 0.55, 0.51, 0.51 | 0.20, 0.21, 0.30 |
| Deadline until the last lock | 2.43, 1.70, 2.41 | 1.64, 2.13, 1.68 |
| Sums | 0.18, 0.15, 0.21 | 0.09, 0.08, 0.08 |
| Step votes | 1.10, 1.10, 1.11 | 1.02, 1.00, 1.03 |
| Deadline to client | 4.18, 3.34, 4.13 | 3.06, 3.49, 3.22 |

The ranges of the total overlap. All six runs had the same accepted updates and loss drop, and no
violation. The split step votes gained almost nothing here: the tiny model's sums end before step 0
does, and the validators that measure step 0 then measure a candidate after it. With two candidates,
56 validators and juries of 7, so quarters of the batch, the step votes took 0.62, 0.61 and 0.61 s
against 1.10, 1.11 and 1.09 s (6bcd0cf against 63cff45, alternately, on 6 cores of a shared machine).

One real coordinator with 400 scripted validators and 20,000 updates locked every leaf 2.6 s after the
seal with shared requests, against 3.9 s (one run each, on a shared machine). Applying the log is then
37% of its time, and every coordinator repeats that part.

### Tried in the simulation and dropped

Mean seconds to finality for `mixed` and `answer_never`, with the other three changes:

| Spares | Parts | `mixed` | `answer_never` |
|---|---|---|---|
| After grace | 8 | 6.9 | 7.5 |
| After grace | 24 | 6.7 | 7.2 |
| Beside grace | 8 | 6.8 | 7.2 |
| **Beside grace** | **24** | 6.6 | 6.9 |
| Also beside juries, for leaves whose largest agreeing group is short | 24 | 6.6 | 6.9 |
| The same | 48 | 6.8 | 7.4 |
| The same, as soon as half of the seats have reported | 24 | 6.7 | 6.9 |

More parts mean more reports for the coordinators. Starting step 0 when half of the leaves are locked
would have helped the small real pool, but cost the storm 0.1-0.4 s, because it occupies jurors and
spares.

### Rejected by argument

- **Replacing silent validators before the deadline.** It would catch about half of the paused ones, and
  no colluder that behaves until the seal.
- **Reporting most updates before the seal.** It would save about 0.8 s, but adds 3,200 reports while
  receipts peak, and colluders would lie in the last part.
- **Summing and voting on provisional scores.** Colluders hold a quorum in about five leaves of every
  round, so they can always force the work to be repeated.

### What is left

Adding the measured 2.1 s to a client gives a projection of 8.3-8.7 s for the storm's rounds, and about
10 s if round 3's error of 1.2 s persists. That is over four times the roofline. The largest parts are
the coordinators' queue with the grace period that grows from it (3.5 s), and the fetch beside 20,000
clients. Workers now [compute the model from the mean](model-delivery.md) instead.

### `hearthline plan`

It left out the coordinators' queue, the start of the grace period and the waiting clients. It now uses
the simulation's constants, and a test keeps the two together: 8.2 s for the storm, against 6.2 s
simulated plus 2.1 s. For the 40 MB run it gives 215 s against a measured 226 s, when given that
scenario's 4 s evaluations and 80 MB/s. The term that matters there, grace at twice the backlog when
over a tenth of the seats stay silent, was added after seeing the miss, so this is no independent check.

### The coordinators' queue

[Packed reports and shorter batch intervals](control-plane.md) later took the simulated storm from 6.2 s
to 5.6 s.

## Real machines again, within the budget

The budget for this work had about 100 core-hours left, and a full-size round with its start-up costs
about 190. About 70 went to two smaller runs, which `docs/performance.md` reports.

**A tenth of the storm** was final after 4.7 s and 3.3 s: seal 0.4 and 0.1 s, last lock 2.9 and 1.0 s, sums
0.6 and 0.7 s, step votes 1.1 and 1.5 s, storing the model 0.2 s. The rehearsal of that size had taken
9.5 s on the first protocol, on other machines, so this is no controlled comparison. The power loss was
meant for 2 s before the deadline and came 2 s after it, so it did not test acknowledgements.

**100,000 workers** reached finality for the first time. Commits were no problem: 63,000 arrived in the
first 37 s. Waiting workers were. They held every descriptor that the coordinators would give, and
their reconnections competed with storage nodes and validators, which get no priority at accept. A
separate port for the operator's own nodes would protect those; it is not built, because the example
units' limit of 262,144 avoids the condition, though that was not tested. Wrong guess: the bench's
`late-reveal` workers were paid, which looked like a violation of P1. They sent 3-7 s after the original
deadline, inside an extension of about 25 s.

## Every participant on one machine

`one-machine-storm.toml` has all 20,000 keys, 400 validators and 5 coordinators as real processes on 32 cores.
One run each, beside other work, so the differences establish nothing:

| Seconds after the deadline | 79095ef | c4fcb1a |
|---|---|---|
| Seal | 4.4 | 6.5 |
| From the seal to finality | 7.3 | 6.7 |
| From finality to the probe | 2.2 | 0.6 |
| Probe; last worker | 13.9; 15.7 | 13.8; 16.0 |
| Acknowledgement, p99 | 5.4 | 7.6 |
| Timely reveals refused | 21 | 0 |
| CPU seconds of the 8 storage nodes | 695 | 1,220 |

I hoped that it would time the chain. It times the machine, whose cores were mostly 80-95% busy from 30 s before the deadline
to finality. The storage nodes' extra CPU is probably the 2,500 polls for the mean that each holds here, against 100
in the storm; I did not profile it. `small-storm.toml`, alternately on an idle machine, took 2.30, 2.37 and 2.78 s at 79095ef
and 2.24, 2.30 and 2.59 s at ae570a3: the packed reports and the prefetch gain nothing measurable at that size.

The checker flagged 9 and 10 paid `cancelling-poison` keys, of 168. It judges by label. Measured on the evaluation set at
the full step, each of those updates *lowered* the loss, by 0.0015-0.0065 nats against 0.008-0.013 for honest ones, and
earned about half of honest pay. Their search for a harmful direction had failed. Of the updates that were refused for their
divergence and that I sampled, all but one raised the loss by 0.02-0.04. The checker's rule is unchanged.

## Where the targets stand

The budget for real machines is spent, so the storm was not repeated.

| Target | State | What would be needed |
|---|---|---|
| 10 s, and 15 s padded | Missed at 3a52b9d, by up to 3 s and 0.2 s. Projected at 6.4-10.4 s. | A full-size run: about 100 core-hours to start and 90 per round. |
| Twice the roofline, 4 s | Missed. The simulation takes 5.6 s to finality. | The roofline has no grace period. Grace, spares and juries take 2.3 s, and shortening them weakens the lock. Another 0.3 s is [gRPC to etcd](control-plane.md#grpc-instead-of-the-gateway). |
| Acknowledgement p99 under 1 s | Missed at 3a52b9d. Met on one machine with a failure at the peak. | The same run. |
| 5,000 commits or receipts a second | Missed by 30% in one process; five exceed it. | [A cheaper HTTP server](coordinator-throughput.md#third-pass). The storm needs about 930 receipts a second at its peak. |
