# Streams instead of hedged requests

At full size, version 2's coordinators fell into a reconnect storm 9 s before the deadline. An answer
that took over 0.5 s was hedged, cancelling the loser closed its connection, and TLS handshakes took
up to half of every event loop: over 20,000 new connections in a round's last seconds.

## Design

Validators, storage nodes and peers send their requests as calls on a WebSocket. The same handlers
serve calls and HTTP. Workers reach coordinators only through their home nodes.

| Question | Choice | Rejected |
|---|---|---|
| How many streams | One to each coordinator. Pings measure the distance, so a node uses its own site, and losing two coordinators needs no handshake. | One and a spare: with two of five coordinators in a site, 30% of its nodes would draw two remote ones (calculated). |
| Feeds and status | Long polls on the stream, without a read barrier. The cursor, backpressure and the HTTP fallback need no further code. | Pushed subscriptions. They save one local round trip when two events follow each other. Not built. |
| When calls move | After 0.6 s of silence, if another coordinator answers a ping. The first reply counts. | Abandoning the old call: a large reply on a slow link would never arrive. |
| Who may open one | A token or a staked key. | Anyone: each stream can buffer a 2 MB frame. |
| A proxy without WebSockets | Plain HTTP, one attempt at a time. | An error: it would break version 2's nginx configuration. |

The handshake queue, connection eviction and the admission queues stay. Honest clients no longer need
them, but they are what the public ports have against anonymous floods.

## Measurements

`benchmarks/coordinator_load.py`: five coordinators, 601 nodes, 20,000 workers, TLS, and a crash of the
writer and a storage node 2 s before the deadline. Each row is one run. The local rows ran on a machine
with other load, with a shorter reveal window, and with the workers' calls made inside their home nodes.

| | New connections | Acknowledgement p99 | Final in the log | Busiest loop in 5 s |
|---|---|---|---|---|
| Local, streams only | | | no quorum in most leaves after 43 s | |
| Local, bounded proposals | 0 | 2.1 s | 4.1 s | 85% |
| 35 machines, 80 ms, the same code | 0 | 3.5 s | 5.3 s | 84% |
| Local, keepalives from one timer | 0; 4 | 2.0; 1.9 s | 2.1; 2.4 s | 92%; 93% |
| Local, with [the shorter finality](finality-latency.md) | 0 | | 1.7 s | 78% |

The goal for the loop was 60%. In local profiles of the last seconds, applying the log took 30-40% of the
samples. Moving TLS and framing to another process would not reduce that part, and was not built.

Overload, in one local run each with all of these changes and two early waves. No reveal was refused:

| | New connections | Acknowledgement p99 | Last result | Busiest loop in 5 s |
|---|---|---|---|---|
| Two coordinators killed | 0 | 1.2 s | 1.9 s | 75% |
| All paused from 2 s before the deadline for 5 s | 0 | 5.4 s | 7.2 s | 65% |
| 60,000 workers, with the crash | 1 | 12.1 s | 16.1 s | 90% |

## Three more loops that turned slowness into work

1. **Workers changed homes after 1.5 s.** All reserve at once when a round opens. With overloaded homes,
   19,780 of 20,000 commits were late. The timeout now grows with the time until the deadline.
2. **Takeovers forwarded the backlog.** On starved coordinators the writer's queue passed 3 s, a follower
   took over, and everyone forwarded everything again. Each coordinator held 25,000 proposals, heartbeats
   waited behind them, and live nodes counted as down. A coordinator now proposes at most 1,024 messages
   at once, checks a message again before it proposes it, and lets heartbeats pass. A batch may have
   896 KiB instead of 256. These were not measured apart.
3. **After a 5 s pause of all coordinators,** calls moved to the first that woke, and each drained mark
   repeated all unlogged reveals. No reveal was refused, but the log got over 5,000 reveal entries in 3 s.
   Silence is now judged against the other coordinator's latency, and a mark repeats at most two reveals.

## Costs

Guess: idle streams are free. With each client pinging after 0.2 s of silence, idle loops on virtual
machines were 25% busy, mostly in wakeups. Locally, the idle loop took 12-15% with one keepalive timer
in the coordinator and polls of 8 s, and 5-8% in a later run with aiofastnet.

CPU time of the loop per status call, with 150 TLS streams:

| | uvloop | aiofastnet |
|---|---|---|
| A timeout around each read | 274 µs | 258 µs |
| aiohttp's heartbeat instead | 248 µs | 226 µs |

## The stall after a crash

`benchmarks/failover.py`, three local coordinators, the slowest commit of four to six faults:

| | Kill | Pause |
|---|---|---|
| Version 2 | 0.65; 0.77 s | 1.60; 1.60 s |
| Streams | 2.38; 1.55 s | 1.58; 1.68 s |
| Streams, and a steady poll of etcd's leader | 0.90 s | 1.14 s |

Hedging had hidden a fault. A follower polled for the leader only once a second while records arrived.
If the new leader's records came first, its own request to the old one hung for that second.
