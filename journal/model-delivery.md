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

## Version 3: fewer bytes, and less in their way

**Problem.** At [full size](peak-load-3.md), the slowest probe was 0.9-1.3 s behind finality and the last worker 3.6-5.3 s.
With 40 MB, a client was 3 s behind the choice of the step. Counted from the logged mean, the probes needed 1.6-2.3 s, about as
long as a slow home needs for its 100 means. They waited for those, not for finality.

`benchmarks/model_delivery.py` now runs one storm machine's load on four cores. A key cost its home 6 CPU ms and its own process
17, of which 8 compute and hash the model. Seconds from the mean, with finality at 0.45; three alternating runs of two rounds:

| | Median key has the mean | Last key has the model | Storage CPU s |
|---|---|---|---|
| Before (3b0b01e) | 0.49-0.65 | 1.00-1.12 | 0.57-0.64 |
| Everything below but packing | 0.47-0.62 | 1.01-1.07 | 0.58-0.64 |
| **With packing** | 0.30-0.37 | 0.81-0.86 | 0.40-0.48 |
| Also paced after finality (not kept) | 0.31-0.38 | 0.77-0.94 | 0.40-0.53 |

**Packing.** A real mean of 89 updates had an RMS of 130 and 8.9 bits of entropy per value. Ten bits and a list of outliers are 64% of its
bytes, for 2.6 ms at the home and 1.1 ms at each key. An entropy coder could reach 56%, with a new dependency. The logged mean is unchanged,
and so is the answer to a client that does not ask. A mean that packing would enlarge is sent as it is.

The other changes need several nodes or a large model, so that table cannot show them, and I did not measure them singly:

- Every node held its workers back until it had built both candidates. Now only a node whose build the round awaits does.
- A node builds the first candidate while the mean arrives, starts the writeback meanwhile, and writes one velocity for both.
- A client with a large model computes that of the largest step during the vote. A wrong guess costs a second computation.
- A home that still relayed the mean at finality refused it, and all its workers downloaded the model. It now waits for one more poll.
- The result of a key that committed elsewhere, such as a probe's, is requested before finality.

With 40 MB, 8 nodes at 1 Gbit/s and 16 keys on 32 idle cores; seconds from finality to the model, three alternating runs:

| | Median key | Last key |
|---|---|---|
| Before | 1.07, 0.90, 0.96 | 1.16, 1.30, 1.03 |
| All changes | 0.15, 0.13, 0.12 | 0.52, 0.60, 0.47 |

**The harness.** In a local `bench` round, all 100 keys had the mean long before finality, and the last still needed 0.9 s after it.
Each key kept its 8.8 MB until the next opening, so none reused the pages of another. A key now frees its model once it has checked
the digest. That cannot explain the full-size run's last round, which had no next opening; I did not reproduce its 5.3 s locally.
The report's `delivery` now names the slowest keys, homes and machines.

In one round of `tenth-storm.toml` on real machines, with the crash, the log was final at 2.67 s, the probes had the model at 2.97 and
the last of 2,000 keys at 3.13. None downloaded it.

In one full-size round (d2ed051), the mean was logged at 4.84 s and the round final at 5.75. The median home had the mean at 5.14, and the first
result arrived at 6.18. The probes had the model by 6.38, and 99% of the keys by 6.98, but the last at 11.83. I had suspected slow homes, the relay and
downloads of the model, all wrongly. Only 10 keys needed over 8 s. They were on five machines, at homes that served their other keys promptly, and
each was still reading its mean. That suggests packet loss when 100 homes send to one machine, and TCP's doubling retransmission timeout; no
counter confirms it. A silent body timed out only after 6.5 s, and now does after 1.5 s, plus 0.1 s per MB received. At 1 s, most keys of the slowest
machine might have started again. That change has a test, but no measurement.

| Not kept, or not built | Why |
|---|---|
| The servers' event loop for clients | 1.40-1.71 CPU s against 1.51-1.77, in one run. I had expected TLS to dominate. |
| Arithmetic in place | Its passes and the hash alone take about 5 of the 8 ms. |
| Store candidates on the nodes that join the sums | It saves the relay, but those few nodes would keep every model. |
| Stream the mean to workers while it arrives | A packed one has no known length until then. By calculation, packing gains as much. |

### Two attackers missed their commit

Five behaviors optimize a payload once per load generator and round. Each costs 20 honest updates, where the commit window allowed 5 for all
shared work. They were neighbors in the mix, so three generators of `tenth-storm.toml` had two of them: 65 updates of work in a window for
about 50. In each, exactly two keys follow the second optimization, which matches the count; that run's history no longer exists to confirm it.
Those behaviors are now far apart, with as many keys as before, and the window counts their cost. The round above missed no commit.
