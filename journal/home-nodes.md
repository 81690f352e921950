# Home storage nodes

**Problem.** In 0.2.0, a worker opened connections to a coordinator for its reservation and commit, and to separate
storage nodes for its status, rows, reveal and mean. The last ones were opened during the burst, when a new connection
takes 860 ms where a warm one takes 125. When the coordinators stalled for 3 s, all relays refused together, and each
worker tried three more.

## Transport

Sequential HTTP/1.1 requests on one connection were chosen over a WebSocket, without building the latter. A round is
already a sequence, the mean always precedes the result, and no long poll has to be cancelled. The reveal keeps its
documented `PUT`. A test counts the sockets of a whole round: one. The cost is that a result waits behind its mean, and
that an upload without a receipt after 1 s or more opens a second connection for its probe.

## When a worker moves

A node that cannot reach a coordinator leaves an expired poll unanswered. A hung home, a partitioned home and an outage
of all coordinators then look alike, and one doubling timeout handles them.

**Wrong guess:** one timeout of 1.5 s for every request. In the rehearsal with 20,000 workers, the reservations at the
opening took longer than that, every worker moved and repeated its request, and 19,780 commits were late. Reservations,
rows and commits now also wait a quarter of the time until the commit deadline, up to 15 s.

**Wrong guess:** that workers need no fallback to the coordinators. With one stalled storage node, a worker never learned
its outcome. It now asks a coordinator after *every* node has failed, which takes a large pool's worker many minutes.

A reveal goes to a second node if the first is silent, stalls, is cut off while another is connected, or has given no
receipt by the send-by time. If its rate would miss the deadline, one other node is tried and the faster kept: when both
are slow, the cause is the worker's link.

## Declarations

The `Reveal` repeats the commit's `declarations_digest`. Logging the storage node's own hash instead would have refused
a mismatch only after three copies and a log entry. The home asks a coordinator whether the key has a slot before it stores
anything. Since a commit now needs storage, the commit window stops without a write quorum, as the reveal window did.

## After finality

With 2,000 workers on real machines (d7c8c73), the round was final in the log at 3.3 s. The first client held the model at
3.7 s, the median worker at 4.5 s, and the last at 5.5 s. The mean existed only 0.7 s before finality, so on the two
machines examined, about a sixth of the keys had it by then. A storage node spent 10 ms of its loop on each mean.

Computing the model is mostly page faults when 25 hosted keys do it at once. CPU ms per key, for 1.1 million values, three runs:

| | ms |
|---|---|
| In threads | 22-26 |
| With an allocator that keeps freed memory | 13-16 |
| Also on the event loop, so that each key reuses the last one's buffers | 4-6 |
