# Keeping the coordinators' pool clocks together

## Problem

Each coordinator derives the pool time from its monotonic clock and the timestamps of applied
batches. Random fault runs reported `P1/late-acknowledged`: a client had read a time past the
deadline from one coordinator, and its commit was then accepted. The log was consistent, but a
coordinator's clock was ahead of the writer's. A storage node that follows such a clock would also
refuse timely reveals.

## Attempts

| Clock rule | Runs with the violation | Cause |
|---|---|---|
| The offset only grows | 2 of 11 | After a staggered restart of all coordinators, the first to start is ahead for good. A fast oscillator would do the same over days. |
| Re-anchor on the first batch after an outage; slew by 0.1% | 2 of 64 | Inferred from the logs: a coordinator applied its first batch late and then became the writer. The others needed minutes to slew back. |
| Also re-anchor whenever the writer changes | 1 of 28 | Wrong guess. Most likely, each change of writer under load now stepped the time back by one apply delay. |
| Re-anchor only after an outage; slew by 5%; a status never shows a time past a deadline until the log has passed it | see `fault-testing.md` | |

The last rule differs in kind: it makes "the deadline has passed" a fact of the log, and no longer
depends on how close the clocks are. It delays a status read by at most one append, at a deadline.
With a 5% slew, a follower is at most 13 ms further behind between two idle batches.

Not built: a pool time that is linearizable at all times, which would need an append per read.
