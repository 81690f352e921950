# The coordinators' event loops around the deadline

At full size, the busiest loop was 92% busy in its worst 5 s, against a target of 60%. The aim was to halve the
loop's CPU time from 5 s before the deadline to finality. **That was missed.** The state machine and the final
batch became cheaper, but the whole loop shows no gain beyond the noise. On real machines (d2ed051, one round
with the crash and four seats per validator), the five loops reached 93, 80, 75, 57 and 54%.

## Method

The log of two rounds of `simulate_rounds --strategies mixed --straggler-ms 250 --late-pauses`, with 50 ms batches
after the deadline, was replayed in two ways. The scripts are not kept.

- Through the state machine and scheduler alone. Hashes of the feeds, plans and final state stayed equal.
- In real time into a real follower. Another process sent a quarter of the nodes' calls over TLS streams.
  This has no etcd and none of the writer's work.

The window lasts 10 s and has 12,027 reports, 5,593 reveals, 3,854 heartbeats and 1,392 sums: 16 MB of JSON.

## Where the time went in 9ed0330

| Work | CPU seconds |
|---|---|
| Applying entries | 2.2 |
| Preparing finality; the final batch | 0.2; 0.28 |
| Decompressing and decoding records | 0.35 |
| About 9,500 calls: sockets, TLS and frames | 1.1 |
| Their signatures | 0.45 |
| Their handlers | 1.0 |
| Only the writer: planning; compressing, mostly on a thread | 0.55; 0.3 |

Decoding, hashing and signatures, which run in libraries, give a roofline of about 1.1 s for a follower's 5.8.
A wave of 457 leaves costs about 1.4 s, mostly per report and per leaf. I expected hot spots, but no source line
has over 4% of the state machine's samples. A full batch holds about 1,300 reports, and its cost probably explains the
log cycles of 0.3-0.6 s.

## Changes

- A reveal updates its committee's backlogs in one call, with a table of precomputation times. An answer is checked
  once instead of twice. Frequent records are structs instead of named tuples. These were not measured apart.
- Workers are settled in slices, from the end of scoring on, instead of in one block during the step vote.
  The pay for scoring is counted ahead too.
- `ModelSpec.value_count` is cached: 10 µs per call with 56 tensors. Simulations have one tensor, and hid that cost.

CPU seconds in three alternating runs, on a machine with other load:

| | 9ed0330 | d2ed051 |
|---|---|---|
| Applying entries | 2.75, 1.94, 2.63 | 1.92, 1.61, 2.05 |
| The final batch | 0.35, 0.20, 0.37 | 0.15, 0.13, 0.19 |
| Preparing finality | 0.28, 0.19, 0.28 | 0.39, 0.30, 0.41 |
| The follower's loop | 5.38, 6.36, 5.20 | 6.08, 5.53, 5.44 |
| Its worst 5 s, % | 55, 66, 54 | 67, 59, 59 |
| Its longest lag behind the log | 0.35, 0.48, 0.39 | 0.43, 0.35, 0.39 |
| The loop with `seats_per_validator = 4` | 4.86, 5.60, 4.78 | 5.40, 4.88, 4.78 |
| Its longest lag | 0.16, 0.27, 0.21 | 0.21, 0.18, 0.20 |

Two earlier single runs, 5.78 and 4.64 s, had suggested a gain of a fifth. The alternating runs do not support it.
Earlier preparation can also move work into the worst 5 s. With half of the nodes on one follower, one run each
took 7.5 s (9ed0330, eight seats) and 6.5 s (d2ed051, four seats).

## Not kept, or not built

| Option | Result |
|---|---|
| Collapsing the heap into huge pages | Applying took 1.69 s instead of 1.80, after a pause of 0.35 s. One run. |
| Early exits and a cache in the planning of backups | 0.296 s instead of 0.315. One run. |
| Letting `decide_lock` ignore suspended reporters itself | `verify` passes its reporters unfiltered, so this could change its results. |
| TLS, frames and signatures in another process | Not built. It would remove about 1.5 s, and is the largest remaining step. |
| Pipelining appends before the seal | Not built: more batches add feed responses to a saturated loop. |
