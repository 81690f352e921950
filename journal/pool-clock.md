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

## A delayed status set a storage node's clock back

One of 200 fault runs at c4fcb1a (seed 2023) acknowledged a reveal that was sent 282 ms after the deadline.
A follower was isolated for 2 s from just before the deadline, and the other two coordinators died 0.5 s
after it, while that reveal waited.

A client keeps its clock offset while it lies between the bounds that a status response gives. Above the
upper bound, it fell to the *lower* one, which is early by the response's whole delay. A follower's clock
is a few milliseconds behind the writer's, and that is enough to cross the upper bound. The isolated
follower's last response, delivered 2 s late, would thus set a storage node's time back to before the
deadline, and a waiting upload's arrival time follows every step back. The logs do not record the clock, so
this cause is inferred; a test reproduces the step of 2 s. The offset now falls only to 20 ms below the
upper bound. It can then be ahead for one poll after a restart of the pool, which is harmless: the state
machine limits arrival times and heartbeats to the log's time.

My first guess was another fault of the same class, which is fixed too: the time of the last byte was the
pool time minus the kernel's idle time, and only the second keeps running in an outage. It cannot explain this
run, in which the pool time lost 160 ms.
