# The seal and a silent storage node

Version 2 sealed a round without a node whose heartbeats were 3 s late. If that node was only paused or
cut off, the reveals that it had stamped in time were lost. The log cannot tell that from a crash.

| Option | A slow node | A killed node |
|---|---|---|
| Version 2 | loses its reveals after 3 s | delays the seal until 3 s after its last heartbeat |
| Wait for every node | keeps them for 20 s | costs 20 s |
| Treat a closed stream as a crash | loses them when a proxy resets the stream | as in version 2 |
| **Wait, unless the node's port refuses the writer's probe** | keeps them for 10 s past the deadline | as in version 2 |

Only a node that went down after the send-by time is awaited, since the senders of any other had time
to move. A silent power loss in those seconds looks like a slow node, and costs that one round 10 s.
A node that stays silent for longer still loses its unacknowledged reveals.

With the writer and a node killed 2 s before the deadline, local full-size rehearsals sealed after
1.6-3.0 s, before or with finality.

A node's drained mark used to follow the receipt of its last reveal, one cycle of the log later. It is
now sent as soon as that reveal is, in a request that repeats the reveal: the original may be lost in a
failover, and the mark must not overtake it.

Heartbeats have no thread of their own. On a stream, one needs two iterations of the event loop and
never waits for a connection, and a thread would have to synchronize with every stamp.
