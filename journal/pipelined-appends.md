# The coordinators' share of the last seconds

Version 3's first run at full size (9b2c0d2, two sites 80 ms apart) took 10.1 s from the deadline to the
client. The event loops were 67-92% busy in their worst 5 s, but only 26-41% during the merge and the
step vote. So the last dependent answers waited for the log, not for the processor.

The new leader was in the smaller site. I expected that to cost 80 ms per commit. It cannot: with two
survivors per site, every quorum crosses the link.

## Several appends in flight

Heartbeats keep the writer busy, so an answer always waited for the previous commit. After the seal, the
writer now starts an append every 30 ms, at most four at once. Each is conditional on its predecessor's
digest, so one that overtakes another fails and is repeated.

A record names its writer's latest header, which a predecessor in flight may change. A pipelined record
therefore has the writer's `applied_index`, and replicas skip it if a later record made the round final.

Seal to final in ms, in `benchmarks/coordinator_load.py` with 300 workers, 16 validators, 24 storage nodes,
three coordinators and an 80 ms sleep before each append. Both ran at once, on a machine with other load:

| Appends in flight | Round 1 | Round 2 | Round 3 | Round 4 |
|---|---|---|---|---|
| 1 | 1,046 | 1,041 | 1,131 | 1,412 |
| 4 | 758 | 751 | 943 | 1,283 |

A fifth round, with the leader's crash, was final after 1.24 s and 1.90 s: worse. Its last wave closed
0.9 s later, before any pipelining.

Before the seal, more batches would mean more feed responses at the peak, so appends stayed sequential
(not measured; [later](log-under-load.md) reversed). The first append of a chain is awaited directly, since a task would delay it by three loop iterations.

## The pause after finality

The final batch had the timestamp 8.54 s. Workers' results arrived, on a typical machine:

| Site | First | Tenth | Median |
|---|---|---|---|
| The writer's | 9.06 s | 9.09 s | 9.33 s |
| The other | 9.28 s | 9.40 s | 9.92 s |

Remote followers published 0.16-0.18 s after the writer, whose pause was 0.2 s. The next batch, with its
checkpoint, and the database thread therefore probably reached them while they were sending results.
The pause now grows with the commits, up to 0.8 s. This gain is inferred, not yet measured.

## Less work

| Change | Gain by itself |
|---|---|
| A home checks the first reveal of a commit that it logged | One coordinator call per reveal instead of two. Three loops' CPU seconds for 1,000 reveals, in simultaneous rehearsals without TLS: 6.32, 7.20, 5.44 instead of 6.62, 7.60, 5.80 |
| A sum's task is rebuilt only if its sources changed | Replaying a round that lost a storage node: 5,247 rebuilds instead of 59,790; 25% of the state machine's time instead of 39% |
| The body's buffer is allocated during the step vote | Hashing the body of 20,000 workers: 34 ms instead of 52, one run each |

A first pair of those rehearsals, with TLS and 2,000 workers, starved its clients: many commits were late,
and so were 496 reveals with the change and 328 without. The smaller pair refused none.

## Left

- Applying a reveal takes about 185 µs, mostly for seven members' events and backlogs, with no hot spot.
- Finalization takes 120 ms: 40 for the evidence and validators' pay, 34 for the hash and 40 for the ledger.
- About 7% of the profiles' samples were plain HTTP, mostly the harness's own status polls.
