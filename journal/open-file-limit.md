# Open file limit

With 100,000 worker keys on 5 coordinators and `RLIMIT_NOFILE` 20,000, statement polls and idle
keep-alive connections used every descriptor. The coordinators looped on `socket.accept() out of
system resource`, and the round never finished. The only bound, 40,000 long polls, ignored the limit.

Nodes now shed load at fractions of the limit.

- The accept check is in the listening socket. A check in the protocol or the middleware is too
  late: asyncio accepts up to 8,192 connections before either runs.
- A refused poll gets 429, not an early empty 200, which a simple client would repeat at once. The
  coordinator computes `Retry-After`, because a worker may not know the commit count.
- Status polls have their own quota, because validators send them without a token. They keep their
  rate of 5,000 per second: at 1,000, each of 100,000 workers would poll for the reveal phase only
  every 100 s.

The fractions are not tuned.

## Feed polls

Polls for a staked key were exempt from shedding, and that key is public, so anyone could hold every
descriptor with them. Above the high-water mark, two now wait per feed: 800 descriptors for 400
validators. A further poll gets the events if there are any, and otherwise 429 on a closed connection.
Whoever fills a quota thus adds the validator's backoff, at most 0.5 s, to each event and hides none.

Rejected without building them:

| Option | Why not |
|---|---|
| Refuse every poll over the quota | Two connections would lock a validator out. |
| Apply the quota below the mark too | Two connections would slow a validator on an idle coordinator. |
| Evict the oldest poll | The validator's poll is evicted as easily, and it needs a registry of handlers. |
| Signed polls | A new message type with replay protection, and a signature check per poll. |

## At 100,000 keys

`benchmarks/coordinator_load.py` with 100,000 waiting workers on *one* coordinator with a limit of 20,000
is five times the load of the failed run. One run each, on a loaded machine:

| Version | Result |
|---|---|
| ea9b824's shedding, clients that reconnect at once | The round became final, but an append on a new connection took up to 40 s, and clients' connects timed out. |
| 32 accepts per iteration, clients with exponential backoff | Every worker got its statement, the last 118 s after the model entry. Appends on an open connection mostly took under 0.4 s. |

The two runs differ in the clients and in the probe too, so they do not isolate one change. The review found:

- asyncio accepted the whole backlog in one iteration, which stalled the log.
- At the accept limit, only one connection was closed per iteration. The backlog stayed full, so the
  kernel dropped SYNs, and a validator waited for retransmissions instead of retrying at once.
- A long poll's backoff was capped at 5 s, which is over 20,000 connections a second from 88,000 excess workers.
- `Retry-After` was 100 s whatever the number of coordinators. It is now 20 s with five.

With one follower's share, 25,000 waiting workers, descriptors peaked at 13,536 and never reached the
accept limit.

With 25,000 and 100,000 waiting workers, seal to recipe took 10 s and 34 s, the slowest status read
1.5 s and 86 s, and the largest sampled memory was 864 and 891 MiB.
The slowest appends took 3.2 s and 6.0 s. Both fell in the interval after finality, when the round is
written and the full garbage collection runs; I did not time those two separately.

## Eviction

At the accept limit every new connection was closed alike, so idle connections could lock out storage
nodes and validators. A node now evicts by priority, and idle connections no longer count toward the
high-water mark. Responses used to close their connection above the mark; that is gone.

- The node probes for a free descriptor *before* it accepts. Evicting after an accept lets the total
  creep to the limit, because transports close later and new connections refill the holes.
- One LRU order would let idle connections evict uploads. Strict priority would let new connections,
  which are idle until their request is parsed, evict each other. Hence a reserve per priority.
- A validator's connection has priority only during a request. It polls every 0.4 s, so it is never the
  oldest, and a signed report would let any staked key hold connections.
- A separate port needs a setting and a firewall rule, and is only safe behind that rule. Not built.

I expected eviction to be enough. On saturated coordinators it was *worse* than closing at accept: that
had been a cheap refusal after which long polls back off, and now storage nodes' new connections waited
in the backlog behind thousands of polls. The table has the acknowledgement's p50 and p99 in seconds, for
the command in `docs/coordinator.md` of commit 2b7f596. Every run logged all 600 reveals.

| Version | With `--stall-s 7`, one run | Without, two runs |
|---|---|---|
| Closing at accept (79095ef) | 4.2, 12.4 | 0.23, 0.84; 0.21, 0.61 |
| Eviction | 7.0, 19.6 | 0.28, 4.95; 0.22, 1.68 |
| Eviction, and operator clients keep the connections of losing hedges | 5.3, 14.0 | |
| Eviction, and a backlog that stands for 0.25 s is closed (chosen) | 2.2, 9.1 | 0.12, 0.42; 0.16, 0.67 |

The chosen version also spares connections whose first bytes carry the operator token; the first column
predates that. Storage nodes do not close their backlog, because a reveal's retry has a later arrival time.

`Retry-After` for statements is unchanged. Counting only the refused workers would cut 30 s to 12 s at
100,000 workers, but would send 2.5 times as many refused polls while the round is being scored.
