# Secret draws, and timing outside consensus

## Problem

Version 1 had nine timing mechanisms inside the state machine, so each tuning changed the protocol, and one
of them could raise in every replica. Its committees followed from a public seed: 9 colluders among 60
validators paused the two honest members of a committee, and were paid for noise. A colluder could also get
suspended for a small error before any dispute saw its gross ones.

## Design

A task's assignees are a prefix of a secret order. The scheduler only chooses the length. Each kind of task
needed a rule under which that choice is harmless:

| Task | Rule | Rejected, by argument |
|---|---|---|
| Leaf | Quorum, no dissent, and grace for backups too | Preferring responsive backups favors colluders, which answer at once. Splitting a leaf among 24 groups of backups gives colluders 24 draws. |
| Gradient, audit | A lead over all other assignees | "n matching answers" lets 100 draws find n colluders. A grace period needs a time estimate, and a replay can outlast a round. |
| Sum | Checksum | |

The quorum grows with every second backup. Without that, a forged record could claim that all validators were
drawn, and any four signatures would verify.

Exact risk per leaf with 15% colluders and 5% paused (`operations/risk.py`):

| Validators | 20 | 60 | 100 | 400 | 1,000 | 4,000 |
|---|---|---|---|---|---|---|
| 7 members, quorum 4 | 0 | 2.1e-6 | 4.7e-6 | 9.75e-6 | 1.11e-5 | 1.18e-5 |
| 9 members, quorum 5 | 0 | 1.5e-8 | 8.8e-8 | 3.4e-7 | 4.3e-7 | 4.7e-7 |

In 40,000 real draws of 400 validators (`benchmarks/leaf_risk.py`), colluders that guess whom to pause captured 171
of 18.28 million committees (9.4e-6). With a public seed, they captured 202,040 (1.1e-2).

The default misses 1e-5 from about 450 validators on. Requiring a fifth report when three members are absent
would give 1.004e-5 in the limit and more backups, so it was not built. The bound counts every validator that
is paused at any time in the round. An adversary that pauses another 5% in each wave has paused more than 5%.

The public tree view leaked too: a dispute named two members of a committee, and token counts by validator
hinted at their leaves. Both are hidden until the round is final.

## Slashing every gross lie

A second dispute per suspended validator was the obvious fix. Comparing its void reports with each leaf's
locked median needs no message, and covers every row. Only row checks have no median, so a gross conflict on
one still gets a dispute after a suspension.

## Validators that copy

Spot checks by another member would cost a task and a hop per report. Instead, two members secretly get the
same check seed on up to about twelve updates per committee. That costs no message and no model pass, and
lowers the distinct checks per update from 7 to about 6.7 in a full pool and 6.1 in a small one. A coalition
can still share one measurement of an update; only the row checks, about three quarters of the tokens per
update, are its members' own.

## What the tests found

20,000 schedules, a third of them with more than a third of the validators hostile and all with random
scheduler entries, raise nowhere; 2,636 reach a mass suspension. Earlier runs found two faults:

- An audit that was decided while validators were suspended kept its result after those suspensions were
  discarded, with too few replays. It is now repeated.
- The scheduler raised on a repeated sum that the end of the attempt had closed.

The first scheduler called a backup absent after as long as the wave had taken. In a wave of 60 ms, it drew all
40 validators for one leaf. Backups now get their estimated time first.

At 20,000 workers, planning first cost the writer 11.2 CPU-seconds per round, 1.4 of them after the deadline.
Planning every 200 ms before the deadline, and reading only open tasks, cut that to 1.4 and 0.3. Remembering
when each leaf's grace ends cut the state machine's time after the deadline from 1.9 to 1.5 s (single runs on a
shared machine).
