# Pinned kernels against a tolerance

**Problem.** An audit forfeits pay if a replay is over 0.003 away from the update. Machines round
differently. Either the tolerance covers that, or all machines must run the same kernels.

`python -m benchmarks.replay_audits` trains the same shards in separate processes, in each round of a
running pool, on Perl's manual. Cells give failed audits and the largest distance from a pinned worker
with one thread. All ran on one kind of AMD EPYC, with the libraries limited to each instruction set.

| Auditor | Tiny, 2,500 shards | Stand-in, 12 | pythia-14m, 12 | SmolLM2-135M, 6 of 16 rows |
|---|---|---|---|---|
| Pinned, 3 threads; 8 threads | identical | identical | identical | identical |
| AVX-512 | 0, 0.00023 | 0, 0.00016 | 0, 0.0016 | 0, 0.0027 |
| AVX, 4 threads | 0, 0.00027 | 0, 0.00019 | 0, 0.0019 | **2**, 0.0069 |
| SSE4, 2 threads | 0, 0.00025 | 0, 0.00022 | 0, 0.0027 | **1**, 0.0057 |
| The known answer, for the last three | admits | admits | refuses | refuses |
| CPU, pinned over AVX-512 | 1.13 | 1.54 | 1.41 | 1.47 |

A pinned Intel Haswell under QEMU was identical too (2 shards on tiny, 1 on pythia-14m). GPUs, ARM and
other torch versions were not tried.

**Wrong guess.** On the presets, one ulp in the adapter moves an update by only 3e-6, at any shard
length, so pinning looked unnecessary for them. But the rate is a parameter. On the tiny model with
1,024 rows:

| Rate, batch size | 0.003, 4 | 0.01, 16 | 0.01, 4 | 0.05, 16 |
|---|---|---|---|---|
| Distance after one ulp | 3e-6 | 5e-6 | 3e-4 | 1.3 |

**Chosen: both.** Every process pins its kernels. A machine that reproduces the known answer only within
a tenth of the tolerance may join, but repeats each training from a perturbed adapter, and withholds
the result if the two are over a quarter of the tolerance apart.

**Threads.** torch divides an operation by its thread count, which moves the boundaries between vector
and scalar code. Training therefore runs each operation on one thread, and threads share fixed blocks
of large weights. Small models gain nothing from threads.

## The worker's CPU

The target was 1.25 times 0.1.0's CPU per sequence, with the declaration of gains. **Only the tiny model
with a default shard meets it.** CPU milliseconds per sequence, three runs each, on AVX-512 machines.
Alternating runs varied twofold with the host's other load, so each pair then also ran on one core at
the same time.

| Model, shard | Alternating: 0.1.0 | Now | One core: 0.1.0 | Now | Ratio of these medians |
|---|---|---|---|---|---|
| Tiny, 1,600 | 4.8-8.2 | 5.0-7.6 | 5.1-5.4 | 4.2-4.4 | 0.83 |
| Tiny, 64 | 5.0-8.1 | 8.4-13.6 | 4.5-5.2 | 6.7-7.4 | 1.48 |
| Stand-in, 720 (alternating: 512) | 84-99 | 115-194 | 66-67 | 101-107 | 1.57 |
| Stand-in, 64 | 45-96 | 103-199 | 69-72 | 128-138 | 1.85 |
| pythia-14m, 192 | 220-262 | 287-526 | 166-193 | 280-331 | 1.75 |

For long shards, pinning explains most of the excess. It stays, because the alternative forfeits honest pay.
What each optimization gained by itself, as the best of four runs:

- Passes of 1,024 and 512 tokens, not 256: training 1.9 times faster on tiny, and 1.2 on the stand-in.
- Merging the adapter into small weights: forward passes 1.2 to 1.4 times faster.
- A loss that makes no copies of the logits: 1.2 times on pythia-14m.

The private oneDNN operator stays, with a fallback. Pinned, it multiplies 256 x 256 by 256 x 704 in
1.2 ms. MKL needs 4.4 ms, and torch's public route to oneDNN 1.4 ms, or 3.0 ms with a transposed weight.
