# The coordinator's write path, long polls and snapshots

Five coordinators accept requests, but a conditional append lets only one win at a time. Clients
must also leave a paused coordinator within about a second, because feeds are on the critical path.
All timings here come from a 32-core machine with a load average of 100-190 from other work.

## Who appends

Followers forward proposals to the author of the last record and read the outcomes from the log.
I rejected returning outcomes in the forwarding response without building it: a forward that times
out would lose its outcomes although the entries commit, and a slow disk would make every one time out.

| Takeover rule | Entries logged for 20,000 reveals, 5 overloaded coordinators, one run each |
|---|---|
| a forwarded proposal is not applied within 0.5 s | 27,344; the writer changed constantly |
| the *log* is silent for 0.5 s, confirmed by a barrier (3 s if it only lacks our proposal) | 20,072 |

My wrong guess was that a late proposal means a silent writer. Usually the follower itself lagged.

`benchmarks/coordinator_failover.py` (in commit 79095ef; `failover.py` now covers it) stopped the
writer with its etcd member, the leader, under 100 commits a second. The slowest acknowledgement in five trials each:

| Fault | Seconds |
|---|---|
| kill | 0.95, 1.22, 1.38, 1.46, 1.49 |
| pause | 1.46, 1.49, 1.73, 1.80, 2.33 |

## Long polls

Keep-alive bytes would commit a response to status 200 before its outcome is known, so I did not
build them. Polls are short instead (0.4 s), and the client hedges: a silent attempt keeps running
while the next coordinator is tried. Plain timeouts would starve a client of a slow pool.

Short polls are wrong for workers. The first version scaled the wait by the commit count in the
client's last status, but the load generator's clients had never read one. They polled every 0.4 s,
which is 50,000 requests a second at 20,000 workers, and then sent four more requests each.
Now one parked request returns the header, the result, the status and the next opening, and an
expired poll returns the status, so every client learns the pool's size. All workers together poll
1,000 times a second.

The price: at 20,000 workers a poll lasts 20 s. TCP keepalive ends it 6 s after a coordinator loses
power, but the kernel of a *paused* process still answers, so its workers learned of the new round up
to 25 s late. Options:

| Option | Verdict |
|---|---|
| Polls of 2 s | 10,000 requests a second at about 250 µs each. Not built. |
| One poll at each of two coordinators | Doubles the connections, and the responses at finality. Not built. |
| `102 Processing` responses | They leave the status open, but aiohttp's client does not report them to the caller. Not built. |
| A space ahead of the JSON (chosen) | No request while the coordinator runs; 24 µs per heartbeat. |

So keep-alive bytes were built after all. The fixed status is harmless: a late refusal closes the
connection, and the repeated poll is refused at once. Heartbeats are opt-in, so a simple client still
sees every status code. They start before the admission queue, so a queued poll does not look paused.
The silent poll stays open, so a pool with one paused coordinator gets no new connections.

My first interval, 1.5 s, cost 8% of a coordinator's time with 5,000 waiting workers, in the period
from the seal to finality. It is now 2.5 s, and a client moves after 4 s of silence.

Each statement also carried the next round's 400 validator keys, which no worker reads: 27 KB, or
540 MB for 20,000 workers. At the storm's link rates that alone is about 0.5 s on four coordinators.
They are now left out. The effect on real links is not measured.

## Snapshots

Copying the SQLite file would transfer the whole history to a coordinator that missed one minute.
A snapshot is therefore the checkpoint and the records after it, and missing rounds are fetched one
by one, checked against their body digest and inserted by the code that inserts new ones. An
interrupted transfer resumes.

A restored pool starts an empty log from a non-empty state. An empty coordinator would replay that
log from genesis and silently disagree, so the first record names the restored state's digest.

## Hedging makes idempotency insufficient

A hedged `SetPaused(true)` can sit in a paused coordinator's socket and be applied after a later
`SetPaused(false)`. Each entry is idempotent, and the result is still wrong. Operator requests carry a
key, and the checkpoint keeps the outcomes of the last 4,096.
