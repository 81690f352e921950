# Copysets and warm connections

## Problem

With 20,000 workers, 200 storage nodes accepted 5,400 to 6,400 connections per second in the last 10 s, for
800 reveals per second. Rendezvous hashing sent each upload, copy and read to an arbitrary node. Over 80 ms,
2.2 MB take 860 ms on a new TLS connection and 125 ms on one that has carried as much before. BBR keeps that
after idling; CUBIC falls back to 662 ms.

## Decision

An upload stays on the node that received it and on the two other members of its copyset (Cidon et al., 2013).
Members have different hosts and cover the sites. Workers choose their node privately, so placement says nothing
about committees.

| Question | Rejected | Chosen |
|---|---|---|
| Where does repair keep an update? | On its rendezvous nodes: every update would move after its round, 132 GB. On the holder's copyset: a substitute's copy would breed three more. On the receiver's current copyset: adding one node would move all history. | The directory's name records the copyset. Adding a node moves nothing. Directories without one, from earlier releases and from restores, keep rendezvous hashing. |
| Who replaces a member? | A node per blob is cold. One fixed node would double its disk. | A rendezvous order per copyset and round, whose first node is warmed too. |
| How does `verify` find 20,000 updates? | Asking node after node takes about 50 requests each. Holders in the record go stale. | Each node lists its digests of a final round: 201 requests in all. |
| What is a host? | Deriving it from the URL in the state machine would change the quorums of old logs. | `pool.toml` derives it, and the log records only shared ones. |
| How does a machine use 16 cores? | Processes behind one port would share uploads, the index and the drained time. | One node per process, on consecutive ports. The log gets 16 times the heartbeats; 2,400 nodes have not been run. |
| When is a connection warmed again? | In every round: 147 MB per validator. After a timeout: a proxy closes connections unseen. | The server remembers what it sent on each connection, and answers a repetition with nothing. |
| Relay tree | A binary tree per digest had seven cold levels. | One fixed tree per size. At 2.2 MB, 14 roots cross sites and have 15 children each in their own. |

## Wrong guesses

- I expected one connection per copyset to suffice. A sum has one holder, which can be any node, so a validator
  keeps a connection to every node, with a smaller warm-up.
- A tenth of the full size, with a crash, still had 985 new connections on 21 nodes from 10 s before the deadline
  to finality, where about 100 workers had to move. I suspected concurrent reads of one node, which now wait for
  its warm connections.

## Previews

Previews had three fsynced copies, a fifth of all synced bytes. They now have two, without fsync. Rebuilding a lost
one on a storage node needs a map from previews to updates that survives restarts. A validator knows both blobs
and the seed, so it downloads the update and computes the preview itself.

## Costs

- The only member of a copyset in its site serves half of that copyset's reads: 1.5 times the average.
- Three lost hosts destroy data far less often than before, but then a whole copyset's.
