# Readers per update, waves and range sums

## Problem

With 40 MB updates, each of 20 validators downloads 14 GB per round, 70% of it in the last 30 s. Version 1 then
downloaded a second time for backups, and summed only afterwards, with one validator reading eight whole sums.

Unless noted, times here are simulated, from the deadline to finality, with 15% colluders and 5% paused for the whole
round. Ranges are over four strategies at one seed. `benchmarks/simulate_rounds.py` models validators' links and
model threads, but neither storage nor coordinators, so real pools are slower.

## Seven readers or three

1,000 updates of 40 MB, 20 validators at 118 MB/s, evaluations of 2 to 4 s:

| Readers, quorum | Seconds | GB, busiest validator | No honest reader: 20 validators | 400 validators |
|---|---|---|---|---|
| 7, 4 | 77-82 | 15.2-15.5 | 0 | 9.75e-6 |
| 5, 3 | 53-59 | 11.0-12.4 | 0 | 2.7e-4 |
| 3, 1 | 34-41 | 7.9-8.3 | 3.5e-3 | 7.7e-3 |

The plan for three readers had storage attest gain and norm, and the four other members check rows against a
sketch. But a row check is a forward pass through the update, and a sketch's error is half of the signal
([shard binding](shard-binding.md)). Three colluding readers could therefore pass false rows as well as harm,
and wrong weights would become more likely. So the attestation was not built. The last row, which is only a change
of `committee_size` and `quorum_size`, estimates that design's best case. It still misses 30 s and 7 GB.

The download backlog of seven readers alone ends 57 s after the deadline for the median member.

## Previews

The third design keeps seven measuring members and shrinks what they read. Storage rounds each value to 4 bits,
stochastically and after the commitment, so gain and row gains are unbiased; the norm stays exact. One validator
reads the whole update, to sum it, and the checksum decides that sum. Two strategies at two seeds:

| | Seconds, 4 s evaluations | 1 s evaluations | GB, busiest validator |
|---|---|---|---|
| Whole updates | 80-82 | 75-78 | 15.4-15.5 |
| Previews | 42-45 | 31-36 | 6.9-7.5 |

Measured with 200 workers, 4 validators and 12 storage nodes, until a client held the model:

| | Seconds | GB, busiest validator |
|---|---|---|
| Whole updates, 4 cores, links not capped (a44a8e2) | 125 | 7.8 |
| Previews, six threads, 1 Gbit/s (3705a29) | 194 | 9.0 |
| Previews, six [child processes](peak-load.md), 1 Gbit/s (75eea5f) | 50 | 5.6 |

The last run was scored at 17 s, had its leaves summed at 36 s, and was merged at 44 s.

The cost is noise of 16-17% of the norm. The guess was that it would fail every honest row check. Measured on
single honest updates, 16 or 32 rows each:

| Model, values | Shard | RMS error of a row gain, in spreads | Honest excess, in spreads |
|---|---|---|---|
| stand-in, 20.0 M | 16; 256 | 0.001; 0.004 | 2.0-2.3; 0.9 |
| SmolLM2-135M, 9.8 M | 16 | 0.001-0.004 | 2.6-3.1 |
| stand-in, 1.1 M | 64; 512; 2,048 | 0.004-0.008; 0.023; 0.025 | 1.3-1.7; 1.1; 0.4 |

Gain and divergence moved by under 0.8%. The row error is at most 3 sqrt(shard / values) spreads, so `max_row_error`
grows by 24 times that root. A liar can add as much to every row for free, and the honest excess shrinks with the
shard. Previews are therefore used only while that margin is at most 13%: up to about 580 sequences at 40 MB.
Longer shards still cost seven whole reads. Reading the whole update only after a failed row check would lift that
limit, but lets workers cause downloads; it was not built.

`init` and `plan` therefore cap default shards at that length, so that default shards always have previews. The stand-in's workers then train for
about 13% of the window instead of 30%. With `--set shard_sequence_count=587`, `plan` prices whole reads: 14.9 GB per validator instead of 6.6.
It refuses 1 Gbit/s validators, whose round would end after 65 s instead of 21. The launch's 10 Gbit/s lose 2 s, and need 142 storage machines instead of 140.

## Waves

| | One wave | Waves |
|---|---|---|
| 20,000 updates of 2.2 MB, 400 validators | 8.6-10.5 s | 4.4-5.1 s |
| 1,000 updates of 40 MB, 20 validators | 91-132 s | 77-82 s |

Early waves suspend liars and identify absent members before the deadline. Backups then download as reveals
arrive, and the last leaves are small.

Waves first made the large case slower: 94-139 s against 92-131 s. Each change, in order:

| Change | Seconds |
|---|---|
| No second grace period for a validator that has missed one | 80-89 |
| Close no wave that would end long after the deadline, since its sums add to the backlog | 77-83 |
| Scale the grace by the spread of report times, instead of the time since the close | gained at most 1.3 s with one wave; removed |

Committees are fixed at the commit deadline. Dealing updates in arrival order would balance a burst better, but
would let a coalition time its reveals into a committee that it controls.

A leaf is summed only once its weights are final. Summing earlier and correcting later would add a second kind of
sum, to save only the last wave's.

## Ranges

Storage records a digest and a checksum for each range of an uploaded sum, so a merge task reads one verified byte
range of many sums. With 22 leaves and 10 ranges, it reads 176 MB instead of 640 MB. One validator still joins the
ranges, for 80 MB each way. Letting storage join them would save about 1.4 s of 80 (calculated).
