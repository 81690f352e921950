# Where the time of a full-size round goes

## The question

One 32-core machine cannot train 20,000 updates, or give 100 storage nodes their own links. So only many machines can answer this:
does version 5 finish and verify a full-size round on 105 four-core machines, half of what the last such run had, and what limits it there?

It does: `verify` passed in 161 s, with no violation. **99% of the workers held the model 35.5 s after the deadline. The limit is about 3 s.**

## The run

`storm.toml` with one round and `vetted = true`, at 9b6c12a: 20,000 updates of 2.2 MB, 400 validators, TLS, three sites 80 ms apart, and 4 MiB TCP buffers.
Five machines were coordinators, and one a storage node. Each of the other 99 had a storage node, four or five validators and 200 workers.
The leader and the separate storage node were killed 2 s before the deadline; they reset their connections. It ran once.
Links are tunnels on the machines' own cores, and one evaluation took 0.83-1.94 s, by machine. `python -m benchmarks.time_breakdown` prints the figures.

## The limit

The last reveal starts 1 s before the deadline, so its three copies can be stored by then. Six dependent steps follow: seal, scores, leaf sums, range sums,
mean and step vote. A hop through the log takes 0.25 s between these sites, which gives 1.5 s. The step vote needs one evaluation, 1.2 s on the median machine,
and three dependent transfers take 0.3 s. The delivery of the mean, 26 GB over links of 32 GB/s in all, fits beside the vote. That is **3.0 s, if no backlog exists**.

The burst peaks at 950 reveals a second, so 396 cores build no backlog only at up to 0.42 CPU seconds per reveal. We used 0.86: 11,917 CPU seconds from 30 s before the
deadline to 17 s after it, for 13,803 reveals. Spread perfectly, that work would drain 7 s after the deadline, and the round would take about 12 s.

## The table

Times are seconds after the deadline. A machine ends a phase with its last task of that kind.

| Phase | Half of the machines | 90% | Last | Tail | One task: p50, p99 |
|---|---|---|---|---|---|
| Disputed scores measured again | 5.2 | 6.5 | 7.2 | 0.7 | 0.50, 1.85 |
| Reveals answered | 16.5 | 30.4 | 30.6 | 0.2 | 0.86, 16.8 |
| Scores | 30.2 | 30.5 | 34.5 | 4.0 | 0.59, 5.08 |
| Leaf sums | 17.9 | 30.4 | 30.6 | 0.2 | 0.66, 3.26 |
| Range sums | 19.7 | 31.2 | 31.3 | 0.1 | 2.83, 9.85 |
| The mean reaches storage nodes | 32.4 | 32.7 | 33.1 | 0.4 | 0.45, 0.93 |
| Step vote | 33.4 | 33.9 | 34.1 | 0.2 | 1.40, 2.15 |
| Workers hold model and reward | 35.3 | 35.9 | 37.2 | 1.3 | |

These tails look short, because every phase waits for the seal, at 29.8 s. The long tail is among the reveals: 90% were acknowledged by 4.9 s, 99% by 13.0 s, and the last at 30.3 s.
A commit took 0.36 s, and 0.52 s at p99.

| Seconds | Computing: validators, storage, workers | Sending: tunnels, kernel and harness | Idle | Disk busy | MB/s sent per machine | The idle cores wait for |
|---|---|---|---|---|---|---|
| -80 to -30 | 37%, 3%, 0% | 19% | 41% | 2% | 21 | reveals |
| -30 to -10 | 14%, 9%, 1% | 31% | 45% | 7% | 60 | reveals |
| -10 to 0 | 21%, 18%, 3% | 35% | 23% | 12% | 112 | storage nodes' queues |
| 0 to 10 | 31%, 15%, 3% | 30% | 21% | 8% | 91 | the same |
| 10 to 17 | 16%, 7%, 3% | 22% | 52% | 2% | 33 | the last 549 reveals |
| 17 to 30 | 2%, 4%, 2% | 20% | 71% | 1% | 8 | the last 33 reveals, which one node held up |
| 30 to 35 | 10%, 7%, 9% | 29% | 43% | 1% | 53 | hops through the log, and the step vote |

Shares are of the 396 cores of the shared machines, from samples once a second. The third column is all CPU time outside the nodes' processes, so it is an upper bound for sending:
it is 20% even when almost nothing is sent. The coordinators' loops peaked at 73-95%.

## Why the last ones were last

- **One overloaded machine cost 13 s.** From 17 s on, the seal waited only for `storage-72`. Its machine was at 96% CPU, of which its nodes got 1.5 cores and
  the storage node 0.36. It sent 20 MB/s, a quarter of the mean, although its processor was of median speed. So the time went to its tunnel or kernel; I could not tell which.
  Its copies made no progress for 10 s and began again, and reveals waited up to 32 s in its queue. It was also one of the three nodes that receive all range sums, 300 uploads.
- **Workers could not leave it.** Those that tried another node were told `overloaded`, or their probes failed. Five machines averaged over 95% CPU around the deadline, and the median 78%.
- **The slowest 1% of the reveals** spent 13.4 s in a queue, 1.4 s on copies, 0.7 s on the body, 0.6 s on the file and 0.3 s on the log, in the median.
- **65 reveals were refused as late.** They began 1.0-4.9 s before the deadline, and their bodies took up to 8 s to arrive.
- **The last scores** were answers that nobody waited for any more. I did not find why one machine's workers got the model 1.3 s late.

## What follows

1. Machines were busy until 10 s, so give them less: halve the CPU per reveal. Each update crosses the network about ten times, and validators use more CPU than storage.
2. From 10 to 30 s it was the tail, so move work: a replica should finish a reveal that waits at a slow node, and storage should have priority over validators on a shared machine.
3. Three nodes receive 1,200 range sums (p99 14.8 s). Spread them.
4. From the seal to the first client took 4.7 s, against 3.0 s.

The rehearsal showed a second hard case. With 120 workers and 12 validators on three shared machines, the round took 25.3 s: 13 s for the validators' backlog,
and then 11 s in which all machines were idle, and five leaves waited out the grace period of one silent member.

## Wrong guesses

I expected memory to end the run. Validators peaked at 2.1 GB, and a machine with five had 0.5 GB left, but none was killed.
I also expected the validators' backlog to set the time. Nine tenths of them had reported on the deadline's wave by 7.9 s.
