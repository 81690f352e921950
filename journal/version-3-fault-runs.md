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
