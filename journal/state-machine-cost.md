# The state machine's CPU time

Every coordinator applies every entry on one core. The goal after the reveal deadline was 0.5 s with 20,000 workers and 1 s with 100,000.
**Both were missed:** it takes 0.7-0.9 and 2.8-3.1 s, about half of what 0.4.0 took. The final batch, which clients always wait for, stayed at 0.9-1.0 s; [a later change](after-the-last-vote.md) took it to 0.2-0.4 s.

## Method

`python -m benchmarks.state_machine LOG --record` simulates two rounds of `mixed`: 400 validators, committees of nine, four seats, 201 storage nodes,
20% copiers, 5% false rows, 15% colluders, 5% paused, and a crash. For 100,000 workers, add `--workers 100000 --evaluation-budget 64`; 0.4.0 needed a budget of 128.
Without `--record`, it replays the log and times the second round. Each version replays its own log, since the rules differ.
It prints a digest of the final state, which includes the header's. That digest stayed equal across the changes below, except those marked \*.

CPU seconds in three alternating runs, on a VM with other load. The last column also has other changes to sums and previews.

| | 0.4.0 | Version 5 at 302245f | After these changes |
|---|---|---|---|
| **20,000:** after the deadline | 1.35, 1.60, 1.39 | 1.50, 1.44, 1.68 | 0.68, 0.87, 0.94 |
| Of that, the final batch | 0.18, 0.20, 0.21 | 0.33, 0.29, 0.39 | 0.18, 0.20, 0.24 |
| Besides, one status per batch | 0.03 | 0.22-0.27 | 0.02-0.04 |
| The last 30 s before the deadline | 2.50, 2.34, 2.63 | 2.06, 2.02, 2.27 | 1.47, 1.47, 1.59 |
| Log; record; checkpoint, MB | 79; 32; 22 | 87; 35; 28 | 64; 36; 28 |
| **100,000:** after the deadline | 6.14, 4.92, 7.04 | 7.15, 7.88, 8.46 | 2.81, 2.91, 3.13 |
| Of that, the final batch | 1.09, 0.96, 1.08 | 1.67, 1.77, 1.82 | 0.89, 1.00, 0.94 |
| Besides, one status per batch | 0.04-0.06 | 1.50-1.98 | 0.05-0.06 |
| The last 30 s before the deadline | 8.39, 6.18, 8.31 | 6.72, 7.70, 5.58 | 3.98, 4.98, 4.34 |
| Its busiest second, in which a wave is scored | 1.56, 1.36, 1.69 | 2.05, 2.37, 1.92 | 1.19, 1.17, 1.08 |
| The next opening | 0.60-0.82 | 1.10-1.33 | 0.99-1.40 |
| Log; record; checkpoint, MB | 236; 138; 122 | 247; 151; 214 | 237; 157; 214 |

Previews add 135 bytes to a reveal's entry and 62 to its result. The log and the archive are stored compressed; zstd takes a record to 21% of its size.

## Roofline

With 100,000 updates in the processor's cache, encoding their results takes 0.14 s and hashing them 0.02 s. But the heap has 2 GB, and an update is about 25 scattered
objects. Building and encoding the same results took 0.43-0.52 s. So the limit is memory latency: each pass over the updates costs 0.03-0.08 s, whatever it computes.

## Each change

Seconds after the deadline with 100,000 workers, for the functions that the change affects. They are from one sampled profile before and one after, which inflates both by about a third.

| Change | Before | After |
|---|---|---|
| A status no longer counts the screened reveals; the scheduler reads one too | 2.96 | 0.13 |
| The body is hashed in slices, instead of being held as JSON twice | 3.70 | 2.29 |
| Workers are settled by column, and only once the repeated row checks are over; a late one had repeated it all | 2.29 | 1.05 |
| An answer to a repeated row check scores only the accused rows again | 0.71 | under 0.03 |
| The test for a drained storage node no longer scans an emptied set of 100,000 slots | 0.33 | under 0.03 |
| Only audits with a new answer are counted, and all once a second \* | 0.25 | 0.05 |
| Fewer passes over the updates for standings, the reference and the header | 0.71 | 0.21 |
| The ledger finds a key's accounts by name, and has leaner loops | 1.14 | 0.60 |
| The previous round's settlement is freed at the opening | 0.17 | 0 |
| Structs instead of named tuples, cached enum properties, fewer calls of `min`: first scoring at a lock | 0.27 | 0.18 |
| In the burst: one event for all members of an unscreened update, and one loop for their backlogs | 2.06 | 1.34 |

The audits' change can delay an expiry by a second, although these logs kept their digests. Three changes were not resolved beyond the noise: reusing an estimate's credit at the lock,
input digests without the constant seeds of unscreened updates\*, and reports as views with their equal exact values kept once per leaf. Heartbeats without defaults have 65 bytes instead of 179.

Building the results one column at a time is faster than one update at a time, probably because a short loop lets the processor overlap its cache misses.

## Page faults

Equal runs differed by a factor of two, and the slow ones spent the time in lines that only allocate. A first write to memory cost 0.5 ms per MB, but 4-7 ms where the VM's host had yet to back it.
With 20,000 workers, about 40 MB are new after the deadline. So `touch_heap` fills 4 KB per commit with small objects when the reveal window opens, and frees all but two per arena.
In the one pair of runs in which I could exhaust the backed memory, the same steps took the time after the deadline from 1.25 to 0.82 s. In two pairs with backed memory, they gained nothing: 0.66 and 0.60 s
without them, 0.94 and 0.74 s with. Large buffers are not covered.

A full garbage collection took 0.98 s with 100,000 workers, and a young one up to 0.07 s. Coordinators run none from the peak until the results are sent.

## What remains

With 100,000 workers: entries 0.55 s, of which 6,400 late reveals take 0.3; scoring and bundling the last wave 0.6; settling and hashing 0.9; and the final batch 0.9.
Six tenths of that batch posted awards, claims and shares to the ledger, and a fifth renewed standings; both now precede it.

| Option | Why not |
|---|---|
| Posting awards after the header is published | It would save about 0.5 s, and 0.1 s with 20,000. But a round's own expiries and refunds read those accounts, and readers would see a half-applied round. It needs a new order in the rules and in `verify`. Posting them [beforehand](after-the-last-vote.md) needs neither. |
| Hashing each leaf's results when it locks | A diluted round's rewards depend on every credit, so the digest would need a structure that every verifier repeats. It would move 0.5 s, which the step vote often hides. |
| Credits in NumPy | They square values of up to 53 bits, so the rules would exist twice. They take 0.2 s. |
| One entry for a batch of receipts | A proposal already holds many. Nearly all of a reveal's 40 µs are its hash, its nine feeds and their backlogs. |
| Exact values once per leaf in the record | It saves a tenth of the record (calculated), and every reader would have to rebuild the signed bytes. |
| `malloc` with huge pages | Slower: 7.6 against 4.6 s, in one pair. |
| Collapsing the heap into huge pages | Settling took 0.82 instead of 0.95 s, after a pause of 13 s. |

The checkpoint holds each sampled update up to five times. An account also gains a part in every round until its audit, so it grows for hundreds of rounds with 100,000 workers.

## `verify`

I expected the record's checks to explain much of its 161 s. They took 4.8-5.6 s, of which signatures were about half. The rest fits 35-44 GB through one link, so only smaller updates shorten it.
Signatures now use four threads, and a leaf's updates are hashed once instead of once per member. On two cores, that gives 3.8-4.1 s, with no less CPU time, and 14.5 s for 100,000 workers.
