# Storage nodes close deadlines with their own reports

## The problem

The state machine guessed from the ages of heartbeats whether uploads could arrive. A silent node may be dead, paused, cut off, busy, or
waiting for the log, and only the first three stop uploads. Each wrong guess had added a case, until the rule had four timeouts for silence and three
sets of failed nodes. It still [reopened the window](bugs/log-outage-reopens-reveal-window.md) when only the log was down, repeated it for a rolling
restart, and waited 20 s for a node without power.

## The rule

A node knows what happened to it, so it says so. `storage/closing.py` has no I/O, and produces three facts:

| Fact | From |
|---|---|
| Interruptions, as intervals of pool time | Its own clocks: a pause without CPU time, a probe of its URL, the queue of commits, or no contact with anybody. |
| The closing of a deadline | It has read all bytes that arrived by then. |
| `pending_keys` | Timely reveals that are not logged. Any node may log them. |

The state machine intersects the intervals. The time at which they leave no quorum is an outage. It still supplies two intervals itself, because
nobody else can: a restarted node's, and that of a node that is down.

## Options

**What a node reports.**

| Option | Result |
|---|---|
| One number at the deadline: the time since its last interruption, of which a majority needs 30 s | Not built. A rolling restart in the last 30 s leaves every node below that. A restart forgets earlier faults, and an outage early in the commit window would cost the training time unseen. |
| **Intervals, in the next heartbeat** | Only faults that overlap add up. An outage is known when it ends, and not only at the deadline. |

The closing is a heartbeat and no entry of its own, so it cannot overtake the interruptions that qualify it, and is repeated without further code.

**A silent log.** The node must decide whether it was cut off, or the log was down.

| Option | Result |
|---|---|
| Always an interruption, as in effect before | The bug. |
| Never one | A failed switch ends the round without its reveals. |
| The node connects to the coordinators' ports | Not built. A coordinator on its own host always answers, and silently dropped ones never do. |
| **Each acknowledgement has the log's uptime, and the node asks a peer meanwhile** | It was interrupted if the log ran without it, or if no peer or worker reached it either. |

The peer is in another site if there is one, since an isolated site's nodes still reach each other. [Two cuts](#a-cut-between-storage-and-the-log) look like something else.

**The seal and a silent node.**

| Option | A node without power | A node that is paused for 13 s, with timely reveals in its sockets |
|---|---|---|
| Wait `drain_timeout_ms` | 20 s | all count |
| Wait 2 s | 2 s | all are lost: [K4](bugs/k4-paused-node-loses-reveals.md) again |
| **Wait 2 s if its port accepts no TCP connection** | 2 s | all count |

So a paused or overloaded node can still cost one round 20 s, but only while a commitment lacks its reveal. The same holds for a slow node that
has the only copy of a reveal. The probe has no TLS handshake, which would need the process.

**The bound.** An outage adds its duration. Only the first four of a window also leave time for a retry, so a window is open for at most five times its
length, and a commit window for 20 s more than its own. Before, each outage left 5 s for commits, without a limit. Ignoring a fifth outage altogether
was rejected: whoever can cause five could then void a round's rewards, and could still hold the round with one long outage.

Endless floods, pauses, queues and log outages, each in three rhythms, stay within that bound in the simulation. Without the limit of four, 9 of those 12 fail.

**Arrival times from the kernel** stay. Without them, a paused node of `tests/storage/test_receive_buffers.py` or K4 loses every reveal in its sockets.

## A cut between storage and the log

A node that a running log has missed may have been cut from the workers too, or not. It first assumed so, and late reveals counted. It now records
when a worker reached it: bytes of a reveal, a question about an upload, or a poll for a result. Only over 3 s without the log and without a worker is an
interruption. The answer of a peer in another site must follow, and it has that peer's latest contact, since a small pool's workers reach few of its nodes.

| Option | Result |
|---|---|
| Any contact excuses the whole gap | Not built. After a real cut, a worker's retransmission can arrive seconds before the node's stream has reconnected. |
| Workers carry a fresh signed time from the coordinators | Not built. It proves that a client is outside the cut, but a late worker simply carries none. |
| A late reveal during the cut bars its key from the repeated window | Not built. Its sender waits until the cut has ended. |
| Each long silence counts, and any worker ends it | Built first. A worker on an isolated host or site then hides a real outage from all others. |
| **The same, if a peer answers too, and reference workers end none** | Those often share the storage nodes' network. Other workers inside a cut around all storage can still hide it. |

A tester then put one client inside a cut around all nine nodes, and the round ended with 0 of 11 reveals. The log therefore checks the outcome: if it could not
reach a quorum, and most commitments lack a reveal after the drain, the window is repeated. A threshold relative to the keys that were missing when the cut began was not built:
just before the deadline, those are the late ones. At first any such cut counted, also one of 2 s or after the deadline, and late reveals counted
whenever most keys were late. The stops must now have left no quorum for 1.5 s of the reveal window; a cut in the commit window had counted too.

Two pairs of histories give every server the same input, so no rule is right in both:

| One history | The other | Chosen |
|---|---|---|
| The log is down, and the workers are cut from storage | The log is down, and they send late | The deadline stays. Otherwise every log outage pays late reveals. |
| Storage is cut from a running log and from all workers | It is cut from the log, and no worker sends anything | The window is repeated. Otherwise a failed switch ends a round without its reveals. |

Of 600 simulated rounds with new seeds, only seed 5035 failed: it drew the first history, and lost its reveals.
In that pair, validators could testify that they reached no storage. That needs a new signed message and a quorum rule, and still says nothing about the workers' links.

Keeping the deadline exposed a loss that the repetition had hidden. During the cut, the writer logs every node as stopped, so the seal followed the first five
of nine that returned, without the others' reveals. Once stops leave no quorum, the seal now ignores them.

| Without | Simulated cuts that fail, of 12 |
|---|---|
| The contacts of workers | 12 |
| Those of the peers | 11 |
| The distrust of stops | 6 |

## The clients in the simulation

The simulated workers first repeated a message on a further node each second, which no real worker does. They now run `RevealUpload` and the hedged
commit themselves, on an event loop whose clock jumps to the next timer. Only their requests are a model, in which a worker's transfers share its uplink.

| Option | Result |
|---|---|
| A planner without I/O, as for storage | Not built. The clients' bugs were in the interplay of probes, timeouts and cancellations, which the simulation would have had to copy. |
| **The real coroutines in virtual time** | The 122 simulated tests passed unchanged. It reproduces [the upload that a comparison made late](bugs/short-log-cut-cancels-uploads.md). |

That reproduction first passed without the fix: with its seed, none of twelve workers had the faulty node as its home. It now asserts that one does.

## Measurements

Each server had its own network namespace, on five shared cores, with the tiny model and windows of 12 s. Thirteen clients revealed: eight 5.2 s
before the deadline, two 1.8 s before it, and three 1 s after it. A fourteenth never did. The figures are seconds from the published deadline to the seal, in three
rounds each. The two versions ran side by side. No run had peak load.

| Fault | Hosts | 704ce00 | 1120695 | Late reveals that counted |
|---|---|---|---|---|
| None | 9 | 0.0, 0.0, 0.0 | 0.0, 0.0, 0.0 | 0 and 0 |
| A node is dropped 2 s before the deadline | 9 | 20.0, 20.0, 20.1 | 0.0, 0.0, 0.0 | 0 and 0 |
| The same | 3 | not run | 3.3, 1.8, 3.2 | 0 |
| Three nodes and the leader are | 9 | 20.0, 20.0, 20.0 | 0.2, 0.0, 0.1 | 0 and 0 |
| Two coordinators are dropped for 12.5 s, from 0.5 s before it | 9 | 17.4, 17.7, 17.9 | 13.2, 13.0, 13.0 | 9 of 9, and 0 |
| All servers restart in turn, from 10 s before it | 3 | 5.5, 5.5, 11.4 | 0.0, 0.0, 0.0 | 9 of 9, and 0 |
| All servers are dropped for 14 s; one round | 9 | 17.8 | 24.5 | all: the window reopens |

Every reveal that was sent by send-by counted. One of the later ones was lost with the three nodes; its sender waits 1.5 s per node. With three hosts, the seal
probably waits for the live nodes, which give the third copy 3.5 s. The last row is slower because the outage is now known to be one of storage, which repeats the whole window.

The manual's rolling restart was then run as written, in 16 rounds of three hosts with default timeouts and windows of 14 s. Both nodes of a host got SIGTERM, and the next host followed as soon
as both were healthy, after 0.6-7.1 s. The first began between 6.8 s before and 0.1 s after a deadline: ten times the commits', six times the reveals'. No deadline moved, the ten timely workers of each
round got both receipts, and none of the 64 late messages counted. Neither did a deadline move in 500 simulated restarts of three or five hosts.

`devtools/simulation/deadlines.py` runs the planner and the state machine with 1 to 9 nodes, eight kinds of node fault, and log outages. In 2,000 rounds
with new seeds, every message that was sent by send-by counted, and no minority, flood or log outage moved a reveal deadline. An earlier batch of 2,100 had found one of the
two open cuts, with a single host. Each part of the planner was then removed in turn:

| Without | Simulated tests that fail, of 108 |
|---|---|
| The exclusion of busy time | 6 |
| The probe of a peer | 3 |
| The check for delayed closings | 2 |
| The interruption by lack of contact | 1 |

`benchmarks/random_faults.py` passed seeds 120000-120011, with 245 faults, two at a time beside other pools on those cores. All 565 commits and 224 reveals that were sent by
send-by were acknowledged. Of the later ones, 64 of 753 commits and 18 of 1,030 reveals were late, and 122 updates were never trained. That is more lost commits than
[before](confirmed-deadlines.md#random-faults), on less CPU; the versions were not compared on these seeds.

## Wrong guesses

- That a closing can be trusted whenever it arrives. One that a cut has delayed was written before the node knew of the cut. It now counts only within
  1.5 s of the node's last acknowledgement, or once a heartbeat after the deadline has been acknowledged. Always waiting for that would add a log cycle to every round.
- That reveals never need the log. Workers start them when they learn that the commits are closed, so a gap within a second of that close still counts.
- That the gap between two acknowledgements can be measured on the node's clock. A delayed acknowledgement hides it; the log's times are compared instead.
- After the fourth outage, a deadline could equal the end of the interruptions, which then covered it for good. A property test found that round, which never ended.
- That a majority of busy nodes and a minority of failed ones never move a deadline. In 4 of 2,100 simulated rounds they did: busy nodes that are still down when
  the others have recovered count as interrupted. Without that, a failed node that never reports would hide an outage.

A property test later found that outages which are reported together were counted twice: the first moved the deadline past the time of the
report, and the others added their durations to that. A fault of 126 s moved it by 219 s. No outage now leaves more than one window.

## Expectations that changed

| Scenario | Before | Now |
|---|---|---|
| A log gap over `failover_ms`, later in the reveal window | The deadline moves | It stays, and a late reveal is refused |
| Heartbeats of all nodes are lost for 8 s from the deadline on | The window is repeated | It stays |
| A majority sends heartbeats, but has not logged its reveals after 20 s | The window is repeated | The round waits |
| Two minorities restart, or are silent for long, at different times | The window is repeated | It stays |
| A majority is silent in the reveal window | The deadline moves meanwhile | It moves when they report, to the same time |
| A majority is lost for good | The window is repeated after 20 s | After 23 s |
| Several short log gaps after the commits' send-by time | The deadline moves once | It stays; stamped commits are awaited |
| One commit's copies take 3.5 s | The deadline moves | It stays; a queue of 3 s still counts |
| A node refuses connections | The seal waits 3 s of silence | 2 s, also if its packets are dropped |
| Every commitment has its reveal | The seal waits for all nodes | For a quorum |

The fourth row has a cost. An upload that needs most of the window is lost when its node restarts, as after any minority's fault, and a rolling restart now
does that to all such uploads: [6 of 12](bugs/restart-and-pause-repeat-window.md) in an earlier run with two faults. No rule can both keep the deadline and give them the window again.

## Rules in version 5

Each node *closes* a deadline with a heartbeat that lists its unlogged timely reveals. It also reports its own *interruptions*:
a restart, a disk fault, or over `storage_timeout_ms` (3 s) in which it was paused, cut off, unreachable at its URL, or queueing
commits. Near a deadline, half of that suffices for a pause. Being busy is no interruption, nor is losing the log while most workers reveal.
A node that is down counts as interrupted, unless a majority is down in the reveal window.

A deadline is final once a *quorum* has closed it uninterrupted and logged those reveals: a write quorum, and half of the hosts
in use. Until then, nothing is disclosed.

An *outage* is a time at which interruptions leave no quorum, or a log gap over `failover_ms` before workers can know that the
commits are closed. One that begins by a deadline moves it by its duration. The first four per window also leave
`failover_ms` to retry, or the whole reveal window after a storage outage. The header records the extensions.

In two faults no deadline moves, but a reveal that began at least half the margin before the deadline has an *allowance* while it advances.
Its node stamps it with the deadline, and the seal waits for it.

| Fault of most storage hosts | Allowance |
|---|---|
| A cut from the log without a sign of workers, which is over by send-by | Until `failover_ms` and a whole window after the cut |
| *Congestion*: their probes lag, and they receive under an eighth of `storage_bytes_per_s` | The time for which new bytes of committed updates filled an eighth of the node's link, at most 5 minutes |

The commits close at most 1.25 s after their deadline is final. The *seal* follows the final reveal deadline, once no node can
hold an unlogged timely reveal. It waits until a node has been silent for 2 s if its port accepts no connection, and otherwise
until no reveal has been logged for `drain_timeout_ms`. The step batch and the mean are secret until the seal.
