# A reveal whose receiver fails

A node stamps a reveal, copies it, and logs it. If it failed between the last two steps, the bytes were on two healthy nodes, and the reveal was lost
unless its worker could still repeat it. The same held for a receiver that had only lost the log: the simulator lost 4 of 4 long uploads that way.

| Option | Result |
|---|---|
| Forward chunks to the replicas as they arrive | Not built. It also saves the reveals that wait for their copies, but spends two links on unverified bytes, and bypasses the priority of uploads over copies. |
| Each replica asks the coordinators about each copy | Not built. It triples their calls at the peak. |
| The worker's repetition finds the stamp at a replica | Not built. The seal can come first. |
| **Each copy carries the signed reveal and its stamp, and the replica watches the receiver** | One small request per peer and 0.5 s, only while it has unlogged copies. |

The receiver answers with the digests that it has not logged yet. If it refuses, has lost the log, or neither answers nor sends a copy for 0.5 s, the replica
treats each such copy as an upload of its own, with the receiver's stamp. That takes at most about 1 s, and the seal waits 2 s for a silent node.
Both replicas do so, and the log keeps the first. A receiver that is only busy costs at most its copies in flight once more.

A reveal can still be lost if no whole copy had left its receiver, or if that node had lost the log and the copy ended in the last second before the seal.

## A slow receiver

At 8 Mbit/s, a node needs 4.4 s for the two copies of one reveal, and the seal waited its full 20 s for such a node's reveals. Their workers had long repeated them at
other nodes, but after the deadline. A node with a late upload now asks the nodes that the log has as slow for their stamp of the same signed reveal.
Only the stamp then crosses the slow link. It proves that the same bytes were at a storage node in time, so no late reveal gains from it.

## The workers of a lost site

A worker that polled a silent home for the mean left it 3.5 s after the deadline, for a node of the same site, which cost 3 s more. An upload did the same.
After silence, both now try another site first, and a poll that began before the deadline ends 0.5 s after it instead of 2 s.
I first let the upload search for a node that answers. That never tries a second node that is too busy for probes but would take the reveal, and two tests showed it.
