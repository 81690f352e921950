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

## Rules in version 5

A reveal or a model is acknowledged once it is fsynced on `replica_count` hosts, by default three, in
every live `site` that they can cover. Keep sites equally large; validators read from the nearest.
With three hosts, two copies suffice while one is unresponsive or marked slow, or stalls for a second or so near the deadline; the third is repaired later. On a pool's only host, each process
counts as a host.

| Fault | Result |
|---|---|
| A minority of the nodes fails or pauses | Workers repeat their commits and uploads on other nodes, which needs time before the deadline: a commit by send-by has it. No deadline moves. The seal waits 2 s for a node whose port the coordinators cannot connect to. A paused one may hold timely reveals, and delays one round by up to `drain_timeout_ms`. |
| A majority fails, or its proxies do | The round waits, and workers get time to repeat. A node detects a failed proxy only if it has ever reached its own `url`, which it records in `reachable-url` in its data directory. Delete that file if NAT later prevents this. |
| A node's link is far below `storage_bytes_per_s`, or its disk is far slower than its peers' | Probes usually detect that within seconds. The pool avoids the node, reads from it only as a last resort, and sends it the missing copies once it recovers. |
| A node is a second further behind than its peers | Its workers move to other nodes and keep their arrival times. Copies go to a substitute, if possible in its site, and are moved back later. |
| The downlinks of a majority are slow or flooded | The seal waits for the uploads that began by send-by, for at most 5 minutes. |
| Two sites cannot reach each other, but both reach a coordinator | New copies stay on each side until the route returns. The coordinators relay reads across the cut, at the rate of their own links. |
| A disk is full, fails, or hangs for 5 s | The node refuses uploads, counts as down, and still serves reads. |
| A disk is lost, or a file is corrupt or unreadable | Once the node detects it, the other holders restore the copies in the next commit window, or at once if one more fault could destroy a blob. |
| A node is flooded | Requests wait in one queue per route, heartbeats continue, and late reveals stay late. Reveals sent to it after the send-by time can be refused. |
| A node reaches no coordinator | It still stamps messages and serves reads, so keep forwarding to it. Its `/healthz` answers 503 after 8 s. |
| Every copy is lost | Anyone can upload the file again. `hearthline pool rebuild` recomputes a model. |

A node hashes each blob that it serves whole, and breaks off the response if the digest differs. During
commit windows and pauses it also hashes all its files: once at 200 MB/s after a start, and
repeatedly at 20 MB/s. The log names each file that fails. Such a file is neither served nor counted as
a copy, but stays on the disk until it verifies again or an intact copy replaces it.
