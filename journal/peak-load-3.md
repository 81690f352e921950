# Version 3 under peak load

All runs used TLS, two sites 80 ms apart, and 4 MiB as the default of `tcp_rmem` and `tcp_wmem`, also for 0.2.0.
`docs/performance.md` has the method and the figures of the last section. After c4bd3a3, two changes to the
product save memory: a validator frees its buffers earlier, and a server's TLS send buffer is half as large. With the latter, an unread
response holds 341-388 kB instead of 492-540 (eight runs each); halving the chunk size had made almost no difference.
A reveal costs storage 59-62 CPU ms with it and 62-64 without, in three alternating runs. Times are seconds after the deadline.

## Every run

| Commit | Run | Client | Refused | What it showed |
|---|---|---|---|---|
| 93f4bf7 | tenth, crash | 16.3 | 3 | Scored at 11.9. It ran beside the next one, on other machines. |
| d7c8c73 | tenth, crash | 4.6 | 0 | Streams, homes, copysets, precomputed rows and range sums together. |
| 65dbd09 | `coordinator_load`, full size, crash | 6.5 | 0 | No new connection, but loops at 71-84%. |
| 2acd95c | 40 MB, crash | 44.6 | 48 | Concurrent copies all ended late; sums waited for audits (inferred). |
| 9b2c0d2 | full, crash | 10.1 | 8 | Sealed at 4.3, scored at 6.4. |
| e213494 | tenth, 1,500-byte packets, crash | 17.9 | 128 | The tunnels carried about 60 MB/s of the 86 needed. |
| c4bd3a3 | tenth, three rounds | 3.6, 4.3, 3.7 | 0 | The step vote is the longest stage: 1.1-1.7 s. |
| c4bd3a3 | tenth, 2 s evaluations, crash | 4.3 | 0 | |
| c4bd3a3 | tenth, silent power loss | 10.8 | 8 | The step was chosen at 3.6; the seal waited for the silent node. |
| c4bd3a3 | full, three rounds | 8.1, 8.4, 7.2 | 3, 1, 3 | Below. |
| c4bd3a3 | 40 MB, crash | 32.9 | 25 | Sealed at 8.7, scored at 17.3, leaves summed at 24.8. |

The parts landed within minutes of each other, so real machines never measured one by itself. Their own journal
files have local and simulated comparisons. The rehearsal never ran at full size on 0.2.0. Two rehearsals were lost to
its own faults, ports in the ephemeral range and malformed commits, which a small local run would have shown.

The harness changed too. The storm scenarios declare their 300 MB/s links, because the default 100 MB/s paced the
workers' means. The 206 supervisors now follow the status at storage nodes; their polls were 7-10% of the coordinators'
loops. The large scenario has the 68 storage nodes that `plan` asks for instead of 63, and declares 1,600 ms per evaluation
instead of 4,000, since its validators measure at most 1,330.

## Where the full-size rounds spend their time

| Stage | Round 1 | Round 2, crash | Round 3 |
|---|---|---|---|
| First wave after the deadline closed | 0.6 | 1.2 | 0.5 |
| Sealed | 3.5 | 3.5 | 2.8 |
| Scored | 3.9 | 5.4 | 3.4 |
| Ranges summed | 5.9 | 5.7 | 4.8 |
| Mean logged | 6.5 | 6.1 | 5.1 |
| Step chosen, final | 7.2 | 7.4 | 5.9 |
| Slowest probe | 8.1 | 8.4 | 7.2 |

I had expected the crash to set the seal. It does not: the seal is as late without it. The shared machines average
78% CPU at the deadline and the busiest are saturated, so a few storage nodes probably drain late.
All seven refused reveals began 1.0-1.1 s before the deadline.

Replaying round 2's log gave each task's times:

- From 1.9 to 4.3 s, the log advanced only every 0.3-0.6 s, against 30 ms afterwards. In that span the coordinators apply
  the reports and sums of two waves of 457 leaves each. Every dependent step then costs half a second.
- The last reveals, of two storage nodes, were logged at 2.4-3.0 s, and held the seal.
- One leaf of the wave that closed before the deadline ended the scoring. It drew two backups only at 4.3 s, and they answered by 5.4.
  All other leaves had locked by 4.9.
- The first step votes came 0.7 s after the mean, and the majorities 0.3-0.6 s later.

In rounds 1 and 3, range sums took 2.0 and 1.2 s after the last leaf sum, against 0.35 s in round 2. I did not find why.
That gap and the coordinators' loops are the next things to fix; either might reach 7 s.

## Memory

Validators peaked at 1.8 GB after one round, and after three at 2.9 GB in the median and 4.0 GB at most. I guessed
that every finished round stayed alive. Locally, only 1 of 15 did, in a reference cycle that held its whole
reservation; a collection now precedes the next one. The rest did not grow from the second to the third round, and is
probably the allocator's. `plan` does not include it.

## Attackers

The checker flagged two `buried-poison` updates with a pending reward: one of 1,097 poisoners at full size, and one in the
power-loss run. Six of 1,560 forgers got one too. No run lasted until their audits.

## After the packed mean, four seats and estimated weights

| Commit | Run | Slowest generator's training | Sealed | Client | Refused |
|---|---|---|---|---|---|
| c8ffb95 | tenth, crash | 106 | 1.8 | 3.0 | 0 |
| d2ed051 | full, crash | 126 | 3.6 | 6.4 | 3 |
| 05fce61 | 40 MB, crash | | 10.2 | 30.8 | 25 |
| 7f94325 | tenth, three rounds | about 145 | 1.5, 3.1, 1.9 | 4.4, 5.9, 4.2 | 1, 4, 3 |
| 7f94325 | full, three rounds | 200 | 6.3, 5.8, 5.1 | 9.4, 10.2, 7.4 | 15, 20, 87 |

None of these ran `verify`. **The last two are slower than c4bd3a3, and refused more.** From the seal to the client, full rounds took 2.3-4.3 s
instead of 4.4-4.9, but the seal came 2.3-2.8 s later. Their slowest machines were slower, and single bodies took up to 3.7 s to arrive.
I think that this is the cause, since the reveal path is that of d2ed051. No alternating runs on the same machines exclude a regression.
The harness also no longer lowers the priority of validators, which may starve storage nodes on slow machines; c8ffb95 still lowered it.

I took the one slow node of d2ed051 for an outlier. That was wrong: moving reveals away from a node by its measured rate is the next thing to build.
`plan` met 9 of 11 figures on the last run, and missed the time (-36%) and storage memory (-35%).

234 random fault runs passed: 126 from seed 13000 at 05fce61, and 108 from seed 14000 at 7f94325.
