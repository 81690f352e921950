# Version 3 under random faults

These are the first runs of [the random scenarios](fault-testing.md) with streams, home nodes and copysets. They
shared 32 cores with other work, at load averages of 60 to 200, so there were far fewer than 200.

| Scenarios | Completed runs | With a violation | Reveals begun by send-by and refused |
|---|---|---|---|
| Random, before the changes and the stricter check (from seeds 5000 and 5200) | 19 | 0 | 8 of 395 |
| Random, with the first changes (5600, 5800) | 25 | 0 | 2 of 549 |
| Random, with all changes (6200) | 8 | 0 | 0 of 171 |
| Aimed at the commit deadline, seven rounds each (9000, 9100) | 8 | 0 | 1 of 350 |
| Aimed at the leader after the seal, with 3 and 5 coordinators (9200) | 9 | 0 | 0 of 409 |

After the changes, each such refusal was in a round in which all four storage nodes failed. Runs that were
interrupted to change the code are not counted; seeds 5202 and 5205 are among them.

## Failures

| Seeds | Symptom | Cause | Change |
|---|---|---|---|
| 5205; probably 5011 and 5017 | A reveal that started by send-by was late, without any fault. | The harness replaced `time.monotonic` after a dataclass had bound it. A node abandoned its copies with "no progress for 87251 s", and the retry came after the deadline. | Each virtual host has a Linux time namespace. That is stricter: etcd and the event loop now get the offset too. |
| 5002 | All storage nodes lost power 1 s before send-by. No deadline moved, and one update of 33 was accepted. | A node counts as down after 3 s, but a window of 3 s has a margin of 1.5 s. | At the deadline, a silence as long as the margin counts. The default windows are not affected. |
| 9002, 9003 | 17 and 11 of 30 reveals were late. Most were begun after the deadline. | A worker whose home fell silent learned 3.5 s late that commits were closed. | That poll's timeout shrinks with the margin. Four further aimed runs had no late reveal among 960, against 39 in the first four (other seeds, lighter load). |
| From reading the code | | Leaving a silent node during an upload took 2 s, which also exceeds that margin. | The probe interval shrinks in the same way. |
| 5202 | A round was empty. | The starved harness killed all storage nodes 2.3-2.9 s too late, after send-by, and no reveal had been logged by then. The faulty clock may have contributed. | None: an outage after send-by moves no deadline. |

**Wrong guess:** that 5011 and 5017 were only starvation, since their other reveals took 3 s. But reveals that started
later were accepted, which starvation does not explain. A trace of each upload showed the impossible duration.

The runs used to count refusals of early reveals and then delete the logs. Such a refusal now fails the run, unless a
majority of the coordinators or more than one storage node had a fault.

## A hundred runs with two cores each

Seeds 9000-9099 ran at c4bd3a3, two at a time on each of 25 idle four-core machines. None violated a safety property.
Four failed a progress check, all in round 1; [the next section](#the-handshakes-of-round-1) has the fix. Latencies are those of that round's first five
honest reveals. Each seed was rerun once on 32 shared cores, with the same scenario and checks.

| Seed | Failure | Evidence | Rerun |
|---|---|---|---|
| 9031 | `empty_round` | All storage nodes lost power 1.0-1.3 s after send-by. They had logged no reveal in the 2.3 s since the first began. | Passed: 12 accepted, 0.5-0.8 s |
| 9070 | `empty_round` | Three nodes crashed and the fourth's disk filled, within 0.4 s after the deadline. They had logged no reveal in 2.7 s. | Passed: 7 accepted |
| 9050 | `early_reveal_refused`, once | Latencies were 5-13 s. The reveal began 0.1 s before send-by, and a node crashed 0.1 s after the deadline. | Passed: 29 accepted |
| 9061 | `early_reveal_refused`, once | Latencies were 10-16 s. A node crashed 2.7 s after the reveal began. The round has a `no_write_quorum` extension although no other storage node had a fault. | Passed: 29 accepted, 0.6-1.0 s |

The history does not record a reveal's node, so it is an inference that the crashed node held the refused reveal.

**One cause: too little CPU.** A run uses 7-8 cores at the start of the reveal window, of which validators take 3-5, since
they now compute row gradients then. The manual still asked for two. In the fourth round, which has no fault, 71 of the
100 runs accepted fewer than 33 updates (median 24.5). Only 7,816 of 12,000 honest reveals were attempted, so the runs
that passed also tested less than planned. Of 1,422 begun by send-by, 16 were refused. Pinned to two shared cores, 9031
and 9070 failed again in the same way, and 9061 passed with latencies of 8-12 s.

**The limit is real.** Send-by protects a reveal only if a node logs it, or another receives it, before its node crashes.
These runs have a margin of 1.5 s instead of the default 5 s, and every node was slower than that.

| Option | Why not |
|---|---|
| Move the deadline for an outage after send-by | Whoever can stall storage could reopen the window for late reveals. |
| Fsync each arrival time, and log it after a restart | A second durable state on every reveal's path. It does not cover a lost disk, as in 9061. |
| Lower the validators' priority in the harness, or exempt slow rounds | That changes the run or the check in order to pass. |

**Wrong guess:** that warming connections made round 1 fail. On two cores without any warm-up, 9031 still had an empty
round, and 9070 accepted one update.

## The handshakes of round 1

Starvation did not explain why only round 1 failed. In seed 9050, its first reveals took 9-19 s, and those of round 4 took 0.1-1.5 s.
The four storage nodes accepted about 750 connections in the 12 s after the first commit deadline. Each validator fetched declarations and
rows for 16 commitments at once, and each fetch that timed out was followed by a new connection. The nodes' own 120 warm-ups began then too.

A validator now runs one fetch per executor and one more per 16 commitments, which is still 16 at full size. A storage node first warms its
connections in the commit window. The two changes were measured only together, on two cores, with one run per cell.

| Seed | New connections | First five reveals of round 1, s | Result |
|---|---|---|---|
| 9031 | 535, then 236 | 1.0-1.5, then 0.9-1.1 | Both passed |
| 9050 | 751, then 292 | 5.4-8.6, then 1.0-1.3 | `early_reveal_refused`, then passed |
| 9061 | 710, then 379 | 3.7-6.4, then 1.3-2.0 | Both passed |
| 9070 | 553, then 338 | All refused; then one in 0.3 and four refused | `empty_round`, then 4 accepted |

Two cores are still too few: the storage nodes' loops wait for a core during 65% of that window's first 2 s, against 88% before.

## The losing candidate model

A node stored both candidates as permanent blobs, and remembered in memory which to delete. A restart at finality,
or a repair that arrived after the deletion, kept the loser forever.

| Option | Cost |
|---|---|
| Delete permanent blobs that no header names | Reads all headers, and races with the upload of new training data. |
| Write the list of candidates to a file | A second durable state, which copies from peers would have to update. |
| **A directory of candidates per round** | Each holder hashes and links the winner once more, while the pool is idle. |

If a restore skipped the round, all its candidates stay, since one may have been published.

## Not changed

- A node that cannot make three copies within about a second of refusals gives up a timely reveal. If two of four nodes
  fail after send-by, such reveals are late although the seal waits for a write quorum.
- The window for commits has no rule for a margin below `storage_timeout_ms`, which takes a window under 6 s.

## Further seeds

Seeds 9100 onward ran at 62b7e6a, three at a time on 24 cores beside other checks. All 30 that finished passed. With the 100 above, that
is 130 of the intended 200.
