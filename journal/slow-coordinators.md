# A coordinator with a slow uplink

Raft replaces a leader whose heartbeats stop. Heartbeats are small and have their own connection, so they pass a link of 100 kbit/s,
and one that drops packets over 1,200 bytes. Appends do not, and [the log stalled](bugs/slow-leader-link-stops-log.md) for as long as the fault lasted.

## How the leader leaves

| Option | Result |
|---|---|
| etcd's `MoveLeader` | Tried earlier: none of seven calls succeeded. The successor must first catch up over the broken link. |
| Stop the member | Not built. It would rejoin as a learner, with a snapshot, and have no vote until then. |
| **Pause the member with SIGSTOP** | The others elect a successor, and the vote returns with SIGCONT. Raft is safe under any pause. |

The pause ends when a peer reports a later term, or after 12 election timeouts. If the others elect nobody, the time between pauses doubles.

## The evidence

A slow log proves nothing: on a machine without spare CPU time, or with one busy disk, every pool has one, and an election only adds to it.

| Option | Result |
|---|---|
| The latency of the leader's status, seen by followers | Tried earlier. It cannot tell a link from a starved process, and the verdict must cross the slow link. |
| A large request against a small one | Not built. A deep queue delays both alike. |
| **The kernel's time for a probe of 256 KiB** | `tcpi_busy_time` minus the time that the receiver's window or the sender limited it. A starved or paused process adds nothing. |

A probe lags if it takes 1 s longer than the fastest so far to that peer, which removes the cost of distance. A coordinator probes
when a request of its log takes half an election timeout, and otherwise every 30 s. It is *slow* if it has no quorum without lag, and a quorum
of the others has. So a pool whose links are all slow, or that has lost another coordinator, changes nothing.

A slow coordinator fails its own appends and barriers. That one state moves the streams and the plain requests, makes `/healthz` name the cause,
and puts it last among the sources of a snapshot. It stays slow until a probe lags by less than 0.25 s, since its link is idle without clients.
A slow leader stays in office while the log is fast.

A snapshot also follows the [rule for slow transfers](slow-transfers.md), for a route that is slow between only two coordinators.

## Measured

Three members in network namespaces, each appending continuously, with the default election timeout. Seconds from the fault to the first
append of a follower under a new leader, one run each, beside other work on three cores:

| Leader's uplink | Records | Seconds | Paused |
|---|---|---|---|
| Drops large packets | 2 kB; 20 kB | 1.9; 2.4 | yes |
| 32 kbit/s | 2 kB | 2.7 | no: Raft's own election came first |
| 100 kbit/s | 2 kB | 4.4 | yes |
| 240 kbit/s | 2 kB | 3.3 | yes |
| 8 Mbit/s | 20 kB | no change; the followers appended 135 records in 14 s | no |

No follower was ever paused. After the fault, the old leader appended again within 0.2-5.7 s.

## Wrong guesses

- That a request over one election timeout, sampled when the probe ends, is a sufficient symptom. At 1 Mbit/s, requests took a little less, and
  the leader left only after 7.2 s. The threshold is now half of it, and a slow request is remembered for six.
- That the peers' states could expire like any cache. In one test run of seven, the fault came before the first useful answer, no later request passed the link,
  and the leader stayed. A peer now counts as absent only if another has answered since. A member without a leader drops its verdict, or a healed cut would look like a slow link.
- That the election follows the pause at once. At 100 kbit/s, heartbeats that wait in the link's queue keep arriving for seconds.

## Not solved

Only Linux has these counters. A proxy on the coordinator's own host acknowledges the probe itself, and so hides the link behind it.

## Rules in version 5

| Situation | The pool | You |
|---|---|---|
| A minority is down or cut off | continues within about a second | do nothing |
| One's uplink is slow or drops large packets, on Linux and without a TCP proxy on its host | takes its leadership and its clients within seconds, and keeps its vote; it answers 503 meanwhile | repair the link |
| One restarts, with any disk | lets it vote once it has caught up | wait for `/healthz` before restarting the next |
| One has a disk from before the last restore | refuses it and keeps its data, which may hold the lost rounds | move its data directory away, and restart it |
| One answers a call 1.5 s late | sends that node's calls to the others for 60 s, and repeats a call that is 5 s late | check its disk and load |
| One cannot write its log or database, or a file access hangs for 5 s | answers 503 on its `/healthz`, raises an alert, and keeps trying | free or replace its disk |
| A majority has restarted | waits for all, and recovers from the most advanced log | start every coordinator, a destroyed one with an empty disk |
| A majority of disks is empty, or on coordinators that were just unlisted | waits, because acknowledged writes may be lost | bring them back, or create the file that the log names |
| One computes another header for a round | halts it before it publishes that | install the same release everywhere |
