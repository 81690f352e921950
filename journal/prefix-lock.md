# Locking leaves without waiting for backups

## Problem

Version 2 answered slowness with work. Its limit on backups doubled with time, and each backup added downloads, raised
its leaf's quorum and got its own grace period. With 400 validators at a quarter of their declared speed, scoring ended
20-30 s after the last original member had reported. Grace also repeated an outage: after 61 s without most validators, a
round waited up to 61 s more for those that stayed away.

All times are from `benchmarks/simulate_rounds.py`: the real state machine and scheduler, a log cycle of 0.25 s, 15%
colluders, 5% paused, and the loss of the leader and a storage node 2 s before the deadline.

## The rule

`decide_lock` takes the shortest prefix of the draw that has every member and its own quorum. The state machine and
`verify` both call it. The risk of a wrong leaf was always computed for such prefixes, because a scheduler could have
stopped at any of them, so it stays 9.75e-6. Real draws gave 41 captured committees in 4.57 million (9.0e-6), and a test
compares the function with the risk's definition for all 4,095 arrangements of 12 draws.

By itself the rule gains 0.99, 0 and 0 s on three seeds: it matters only when the last leaf has a silent backup. Only the
prefix's absent validators count as unresponsive, since later backups have had no grace.

## Backups

A wave may draw a sixteenth of a full wave's assignments, and as many again for each multiple of its own duration that it
is overdue. Without a majority of reports, backups cannot complete a quorum, so the budget then grows by one per timeout.

| 400 validators, 2,000 workers, 20% silent; evaluations take | Work, version 2 | Now | Seconds to finality, version 2 | Now |
|---|---|---|---|---|
| 2-4 times the declared time | 3.71 | 1.09 | 96 | 12 |
| 4-8 times | 1.14 | 1.03 | 151 | 128 |
| 1-12 times | 1.13 | 1.05 | 179 | 144 |

The times also gain from precomputed row gradients. With 20,000 workers at a quarter of the speed, backups add 7.2-7.7%,
and rounds end after 47-65 s. I blamed the budget for that tail, and doubled it: 12.5% more work, and still 65 s. The slowest
members need that long, and the first leaves use up any budget.

Sums had the same loop. With links at 1% of their declared rate, validators read 31 GB instead of 7.5 and the round took 731 s
(version 2: 23 GB, 712 s). Now a sum is late only against three quarters of its peers, or once no sum makes progress: 9.4 GB
and 201 s.

## Grace after an outage

A cap of 5 s fixes the stall, but in a slow pool it would exclude slow honest members, which raises the risk of a wrong leaf.
Instead, each silence counts toward a wave's duration for at most one validator's whole declared work plus a task timeout.
A wave of stragglers has too few reporters to set a pace. It gets that of the wave it missed, if that is below the task timeout.

## Cost of a batch

A batch advances only the leaves that it changed or whose grace has ended, those of a newly penalized validator,
and a whole wave when its end is set. The scheduler examines a task after an eighth of its age, at least twice a second. In the profile
of a normal round, most time is now spent per report and per reveal. Open audits are still polled in each batch (4%).

A version 2 log is replayed with the old polling, because that compared only the number of unresponsive validators, and so could lock a leaf later.

## Rules in version 5

The round seed gives every task a secret order of validators, and the task's *assignees* are a prefix of
that order. A validator learns only its own tasks, from a feed that needs its signature. Every answer signs
a digest of its inputs, so it is valid for no other task.

A scheduler outside consensus lengthens prefixes, closes waves, and splits late sums or repeats lost ones. Its log entries can
cost time and work, but never raise the risks below.

Commitments are dealt evenly to committees of `committee_size` (7), and each validator is in
`seats_per_validator` (8) of them, or as few as 4 where that would make over 200 committees. Reveals are cut into at most ten *waves* by arrival. After the deadline,
one closes whenever the draining storage nodes fall to a fifth. A *leaf* is one
committee's reveals in one wave, up to 6,000; further ones form another leaf.

Each assignee reports a measurement per update, and a row check if the update is *screened*. Two reports *conflict*
when an exact value differs; of a divergence, the median counts. A leaf locks when:

1. a prefix of its assignees, with all members, has `quorum_size` (4) unsuspended reporters, and one more
   for every second backup;
2. the rest of that prefix has had its grace period; and
3. every conflict is resolved.

A majority is never enough: a measurement is wrong only if no honest assignee reports in time. With 15%
colluders who also choose which 5% are paused during the round, that has probability 9.75e-6 per leaf for
400 validators. Where that exceeds one round in 5,000, `init` enlarges committee and quorum: to 9 and 5 for 400
validators. Set them yourself when a pool grows; `plan` prints the risk. The quorum never
shrinks; without one, the round waits.

**Grace** ends at the later of two times:

- *The wave's progress:* `grace_ms` (300 ms) after twice the time until most members had reported or every leaf had its quorum, or
  1.25 times the time until 90% had reported, whichever is earlier. Outages do not count.
- *The assignee's backlog:* `grace_ms` per awaited assignee, up to three, after a validator that just meets `evaluation_time_ms` and
  `validator_bytes_per_s` would finish, given the logged arrivals.

Once three quarters of a wave's reports are in, a leaf with `committee_size` reporters waits only one `grace_ms` after the backlogs. It waits for no backlog if its
reporters have a lead of `committee_size`, or are most of the pool; that adds at most 5e-6 to its risk. Backups supply the lead where a backlog would take much longer,
so a validator that is many times slower than most loses that work and its pay.

A wave with too few reporters to win a dispute adds up to `task_timeout_ms`. A validator that
has missed a grace period, and not answered since, gets no second one. With at most `committee_size` validators, a majority
gives none to one that is connected to no coordinator and has not answered in the round.
