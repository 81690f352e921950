# Delivering the model

In the [storm](storm.md), a probe held the model 2.1 s after finality, and the last worker 7.7 s after it.
About 150 relay leaves sent 20,000 copies of 4.4 MB, which is 1.8 s of their links. Those links had
been idle during the step votes, when the 2.2 MB mean existed. The mean alone, from all 201 nodes, is
0.69 s of a link, and about 0.86 s at the node that the most workers choose.

## Design

A worker keeps the model and the velocity, fetches the mean during the step votes, and applies the
header's step. The header's digest is the only check, so the mean needs neither a digest nor a field in
the header. One long poll at a storage node returns the bytes. The status names the mean, which wakes
every status poll once more per round; statement polls are not woken.

Disclosure changes nothing for attackers. The mean was already a public blob, named in public feeds.
Reveals are sealed before it exists. The next round's shard seed is unknown until it opens, and a copy of the
mean is a duplicate, also after an abandoned round. A voter must hold the mean anyway. After a new
attempt, a worker may hold an obsolete mean; the digest then differs, and it downloads the model.

Computing the model of 1.1M values took 14-21 ms on whole arrays, and 6-9 ms in blocks of 65,536 (20M
values: 250-420 ms against 125 ms), on a busy machine.

## The instrument

`benchmarks/model_delivery.py`, on 7 cores of a machine at a load average of 13 to 46. The first
attempt, 32 machines of 100 keys, measured the processor: a key costs about 5 ms in all its processes.
So there are two shapes, both with the storm's bytes per link rate:

- **Deep:** 32 machines of 25 keys, three relay levels for the mean. One transfer takes four times as long as
  in the storm, which exaggerates relaying and every collision with a voter.
- **Wide:** 12 machines of 100 keys, with the storm's transfer times but two levels.

With downloads, the median worker of the deep shape is 1.9 s behind finality; the storm's was 2.2 s.

## Keeping workers out of the voters' way

Guess: a queue of a few sends per node would be enough. It was not, and I expected no need for a lead
time either. Seconds from the mean until 75% of the voters hold it, three rounds each, deep shape:

| Sends to workers | Voters |
|---|---|
| None | 0.35-0.38 |
| All at once | 1.27-1.53 |
| 4 at a time | 0.67-1.28 |
| 4 at a time, none while a voter or peer reads | 0.41-0.54 |
| The same, 2 at a time | 0.35-0.48 |
| The same, 1 at a time | 0.41-0.56 |
| 2 at a time, without `TCP_NOTSENT_LOWAT` | 0.42-0.98 |
| All at once, 0.15 s later and not while a voter or peer reads | 0.38-0.41 |

The last row would have been the smallest code. In the wide shape, with voters up to 0.2 s late, it left
single voters waiting for 1.0 s and delayed finality to 0.93-1.03 s, against 0.58-0.69 s with two slots and
0.55-0.61 s with downloads. Late voters then also showed that two slots need the lead time in the deep
shape: 0.57 s without it (median of six rounds), 0.41 s with it, 0.33 s with downloads.

## Each change by itself

Seconds from the mean, median (range). Old and new ran alternately, three runs of three rounds. The
rows without a lead time had two runs; they and "every node builds" are from an earlier series, whose
downloads were within 0.11 s of these for workers.

| Deep | Step chosen | Then until final | Slowest probe | Median worker | Last worker |
|---|---|---|---|---|---|
| Download (79095ef) | 0.79 | 0.18 | 3.61 (2.65-4.08) | 2.82 (2.73-2.95) | 4.09 (3.92-4.33) |
| Every node builds the model | 0.80 | 0.14 | 2.86 (1.76-3.62) | 2.62 (2.33-2.67) | 3.73 (3.39-4.02) |
| Mean, no lead time (dacbc74) | 1.03 | 0.31 | 1.73 (1.44-2.18) | 1.84 (1.51-2.43) | 2.15 (1.84-2.76) |
| **Mean** | 0.93 | 0.39 | 1.68 (1.52-2.07) | 1.79 (1.59-2.40) | 2.12 (1.74-2.93) |
| Both | 0.89 | 0.26 | 1.68 (1.19-3.30) | 1.85 (1.19-3.85) | 2.29 (1.79-4.29) |

| Wide | Step chosen | Then until final | Slowest probe | Median worker | Last worker |
|---|---|---|---|---|---|
| Download | 0.60 | 0.07 | 2.51 (1.44-2.84) | 2.14 (1.95-2.42) | 2.89 (2.74-3.37) |
| Mean, no lead time | 0.68 | 0.13 | 1.31 (1.05-2.34) | 1.41 (1.18-2.45) | 1.71 (1.38-2.93) |
| **Mean** | 0.62 | 0.14 | 1.17 (0.93-2.85) | 1.33 (1.09-2.27) | 1.69 (1.40-2.91) |
| Both, no lead time | 0.67 | 0.15 | 1.28 (1.04-2.58) | 1.40 (1.13-2.85) | 1.77 (1.34-3.40) |

No worker fell back to a download. Finality itself is later by 0.1 s (wide) to 0.35 s (deep), because
reports and the model's copies share links and these cores with the workers. The median probe of the
wide shape gains little (1.09 s against 1.02 s): it started its download ahead of the workers. With the
mean, the last worker waits for its statement, not for bytes.

Local builds (27d0adc) save the relay of the model, and the copy to a replica. Beside the mean that is
within the noise, so they were removed. They would matter again if most clients downloaded the model.

`hearthline plan` now ends at the later of the statements (60 µs each, at four coordinators) and the
prefetch at the busiest node. That is arithmetic; no full-size run confirms it.

## Reads that stall

Two throughput runs on a lossy link had ended because a read made no progress for 15 s. The client had
the same fault: a read never resumed, so it failed when its blob had one holder. The kernel has no netem,
so the test used an `htb` class of 1 Gbit/s with a queue of 12 packets, and 16 reads of 40 MB, one run each:

| Fault after 2 s | Before | With `Range` |
|---|---|---|
| Two connections lose every packet | both reads fail | all done in 5.7 s, 1.000x the bytes |
| The link loses every packet for 8 s | all 16 fail | all done in 14.5 s, 1.000x the bytes |

A hedge at another node still starts at byte 0. Joining bytes from two nodes would hide which copy is corrupt.
