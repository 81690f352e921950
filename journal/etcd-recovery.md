# Restarting an etcd member without trusting its disk

A recovery no longer starts empty voters, because [they could elect a stale log](bugs/replaced-coordinator-elects-stale-log.md).
The sections about them describe releases up to 0.3.0.

## Problem

A member that restarts on an old or empty directory has forgotten what it acknowledged. If the leader
is down and the third member lags, the two elect a leader and acknowledged writes disappear. The
member cannot tell an old disk from a current one, so every restart has to be treated as a possible
rollback, and it has to work without an operator.

With a quorum running, the answer is etcd's own procedure: remove the member, add a learner, promote
it. The open question was what to do when no quorum is running.

## Options without a quorum

| Option | Result |
|---|---|
| Restart every member on its directory | This is the loss described above. Not built. |
| `--force-new-cluster` on the most advanced directory | **Loses acknowledged writes.** It discards entries past the saved commit index, which etcd saves lazily. After 20 acknowledged appends and a kill of all three members, 11 of 15 directories came back with 19. In one trial of five, all three did. |
| Restart only the most advanced member, and let all others vote from empty disks | Raft commits the tail. But two empty members are a quorum: if the source fails while they catch up, they elect a truncated log. Not built. |
| The same, with only a quorum minus one of empty voters; the rest join as learners | Chosen. 20 of 20 appends in all five trials. |

Comparing logs needs each member's last term and index, which no API returns without a quorum. A WAL
parser would have to copy etcd's handling of torn records. Instead, etcd runs on the directory with
Unix sockets and no certificates, and the supervisor reads its startup log line, its applied index
and its member list. That takes 0.1-0.4 s on 3.4.16 and 3.4.23.

The price: after a majority has restarted, the pool needs all coordinators, not just a majority.

## Wrong guesses

All 13 scripted supervisor tests passed on the first run. Random schedules and one more test then
found these.

| Guess | What happened | Fix |
|---|---|---|
| Any member with the most advanced log can be the source. | A caught-up learner tied with the voters and won by name. It cannot campaign, so recovery repeated forever (1 of 24 schedules). | Only voters count. |
| An unreadable directory always needs the operator. | A power loss just after a learner started left a directory on which etcd panics, and the pool stayed down (1 of 47 runs). | A member that never served is ignored. |
| A membership change can go through any serving member. | A follower forwarded it to the dead leader and the request timed out. A restarted leader needed 7.4-8.5 s to rejoin. | Ask the leader: 2.8-3.0 s (three runs each, side by side). |
| `dbSizeInUse` shows when defragmenting would help. | It counts deleted data until the next write, and the space alarm forbids writes, so the alarm never cleared. | Always defragment during an alarm. |

## Failover

etcd silently drops a proposal that a follower forwarded to a dead leader, so the log aborts requests
when the leader changes. At first the abort reached clients as `unavailable`, and they moved on to
the next coordinator, which could be the paused leader. Now the log waits out the election and repeats
the request. Both versions ran side by side, 8 trials per row, at a load average of 155 on 32 cores:

| Seconds: worst recovery / slowest message | Refuse | Wait and repeat |
|---|---|---|
| Commit, leader killed | 2.33 / 2.56 | 1.41 / 1.45 |
| Commit, leader paused | 2.42 / 2.87 | 1.25 / 1.39 |
| Reveal, leader killed | 2.38 / 3.98 | 1.75 / 4.64 |
| Reveal, leader paused | 2.28 / 5.47 | 2.10 / 4.35 |

An earlier run of the refusing version took 3.88 s to recover once.

### The election timeout

At 750 ms, a failed leader put the p99 of reveal acknowledgements above its target of 1 s. The heartbeat
interval is a tenth of the timeout in every row. `storage_burst --pause storage writer` with three
coordinators, seeds 0-5, alternately; and 20 pauses of the leader with a proxy that adds 60 ms to each
round trip between members:

| Timeout, ms | Acknowledgement p99, s | New leader at 60 ms, 3 members: median, worst | 5 members |
|---|---|---|---|
| 750 | 0.87, 0.96, 0.96, 1.01, 1.31, 1.34 | 1.14, 3.36 | 0.99, 1.87 |
| 500 | 0.64, 0.70, 0.75, 0.75, 0.93, 0.99 | 0.78, 1.39 | 0.74, 1.43 |
| **400** | 0.55, 0.61, 0.62, 0.67, 0.70, 0.98 | 0.73, 1.70 | 0.64, 1.45 |
| 300 | not run | 0.60, 1.07 | 0.54, 1.11 |

The paused storage node alone costs 0.6 s, so 300 ms would gain little. At 60 ms, two to six of 20
elections still took over 1 s at 400 ms, probably after a split vote.

I expected spurious elections, and saw none. The Raft term stayed constant for 20 s at 60 ms, for 55 s
at 60 ms beside 32 busy loops and a disk writer on 8 cores, and for 25 s with every `fdatasync` delayed by
200, 450 or 900 ms. These runs are short. An election needs a majority's pre-votes, so it starts only when
the log has already stalled.

All of the above ran with a gRPC client that was later removed. Through the gateway, the six seeds at
400 ms gave 0.61, 0.66, 0.66, 0.85, 0.86 and 0.93 s, and `random_faults.py` passed seeds 1000-1015.

The takeover delay stayed at 0.5 s: a new leader's coordinator appends without waiting for it. The two
waits that were three election timeouts are now six, so they keep their length.

## Throughput

The JSON gateway needs no gRPC dependency, but encodes every byte as base64. One writer, three
members, etcd 3.4.23 with TLS, JSON rows of random integers (`benchmarks/log_throughput.py`, one run):

| Record | Uncompressed | zlib level 1 |
|---|---|---|
| 1 KiB | 4.5 ms | 4.6 ms |
| 64 KiB | 5.4 MB/s | 5.8 MB/s |
| 256 KiB | 8.6 MB/s | 10.1 MB/s |
| 1 MiB | 10.1 MB/s | 13.7 MB/s |

etcd 3.4.16 was within 10%. Compression stayed: 6 MB of reports take 0.6 s in 256 KiB batches.
[gRPC was tried later](control-plane.md#grpc-instead-of-the-gateway).

## Two empty voters at once

With five coordinators, a power loss of all once left the source unelected through five attempts,
although 200 random runs had passed. Two empty voters that start within about 30 ms both bind their
peer port, and then each blocks on the other's `/version` for longer than the supervisor waits. On a
loaded machine their starts were rarely that close. The source now invites one voter at a time. On
the saved disks, three of three attempts then elected it within 1.1 s.

The regression test uses scripted peer ports. Real members would have to start within 30 ms of each
other, and a failure would take two minutes to show.

## etcd 3.5

The docs claimed 3.4 to 3.6 on the strength of the option names. conda-forge ends at 3.4.16, and
Debian at 3.5.30, so 3.6 could not be run. On 3.5.30, 40 of 41 replication and fault tests passed,
but every recovery was slow, and five restarted coordinators did not recover within 120 s.

| Fault | Cause | Fix | Effect |
|---|---|---|---|
| The supervisor stopped an empty voter just before it came up. | A starting 3.5 member asks each peer for `/downgrade/enabled`, a linearizable read. Without a quorum, each running peer costs the request timeout of 6.5 s: 6.5 s for the first voter and 13 s for the second. The supervisors' timeouts were 6.5 s and doubled out of step. | While the source and its invited voters are all still in the attempt, the timeout includes those waits. | Two restarts of five members: no recovery in 120 s, then 63 s for both |
| One promotion was logged about 400 times, and the rejoin took 6 to 12 s. | It was sent to any serving member, and again until the learner had applied it. Inferred from the rate: a follower forwards it in a loop without a delay. | Ask the leader, and only while it lists the member as a learner. The two were not tried separately. | Rejoin in 0.5-0.7 s. Two restarts of three members: 38 s, then 18 s |
| A space alarm could never be cleared (all versions; found by reading). | An alarm outlasts its member, each restart replaces a member, and members cleared only their own. | Members also clear the alarms of removed members. | The extended test failed after 120 s, and now takes 2.5 s |

The wait itself cannot be avoided: etcd's request timeout is 5 s plus two election timeouts, and
voters that start together block each other. Guess: the longer timeout could depend on the version.
Making it depend on the attempt is simpler, and a failed attempt still ends as early as before.

A rolling upgrade of three members from 3.4.16 through 3.4.23 to 3.5.16, followed by a restart of all,
kept the history intact (one run).

Since an untested version worked for everything except the rare recovery, coordinators now refuse
versions without a test run. Read and left as they are: the request size, quota and election limits
are within etcd's; compaction follows every trim; a lost watch event is covered by polling. A page of
64 records has no byte limit on 3.4.23 and later, and must arrive within 5 s.

## Reading the position without log text

The startup line is no interface. The objection to a WAL parser was torn records, but the isolated
member cuts those when it opens the log. Once it serves metrics, the supervisor now reads the documented
WAL format, in 75 lines. A test compares the result with the old startup line. The member list still
comes from the peer port's `/members`, which etcd's own members use to join but which is not in its client API.

`tests/replication` and the coordinator's fault tests pass on 3.4.16 and 3.5.30. conda-forge and Debian
still have nothing later, so 3.6 stays untested and refused.
