# The time that `init` takes

**Problem.** On an overloaded machine, `init` for SmolLM2-135M (rank 8, 16 sequences per batch and
shard) printed "Calibrating" and then nothing for 230 s.

**Cause.** Nothing hung. Calibration passes about 35,000 tokens' worth of work through the model,
9 TFLOP, and did so one pass at a time. Under cProfile on four cores it took 138 s at 145% CPU: 60 s
for the three trials, 37 s for the proof's agreement, and 8 s to time a whole evaluation.

| One pass of 256 tokens, one run each | Forward | Gradient | Proof |
|---|---|---|---|
| 1 thread | 1.13 s | 2.19 s | 1.61 s |
| 4 threads (12,000 to 34,000 context switches) | 0.78 s | 1.84 s | 1.26 s |
| 1 thread, glibc never returns memory | 1.24 s | 1.57 s | 1.28 s |
| 4 threads, the same, and OpenMP spins 10,000 times | 0.59 s | 2.90 s | 1.37 s |

The wrong guess was that thread barriers collapse under load. Beside 12 busy loops on the same four
cores, a forward pass took 3.7-6.3 s on 1 thread, 3.4-9.0 s on 4 and 3.8-5.0 s on 13.

**Decision.** The trials, the batch gradient and the proofs are independent, so they run as
concurrent jobs, each on a copy of the network that shares the weights. For that, `scale_exponent`
is derived from the learning rate and the step count, which bound Adam's movement, instead of from
the finished trials; for this model both give 21. The evaluation time is extrapolated from two
passes. Allocator and spin settings were left alone: they affect every node, and their gain was
within the noise.

Alternating, on four cores of a 32-core AMD EPYC machine with a load average of 49 to 70:

| | Wall time | Peak memory |
|---|---|---|
| Before (0b73682) | 114, 103, 127 s | 2.4 GB |
| After (e747cd2) | 49, 53, 55 s | 4.9 GB |

The changes were not timed separately. One core here reaches about 60 GFLOP/s on a whole pass, which
puts the floor for four at 37 s. The validators' self-test and startup still run serially.

**Defaults.** At that speed, one evaluation of 64 sequences takes this model over 30 s, and a budget
of 40 evaluations takes 20 minutes. From 50M parameters on, a batch has 16 sequences and a shard 32.
With those, 9 of 9 honest updates were paid. A smaller batch lowers `z`, and no long run has shown
how soon that costs honest workers their pay.

## Protocol version 2

**Problem.** With tuned shards, `init` for SmolLM2-135M-Instruct and 20,000 short conversations took
656 s on a busy 32-core machine. By py-spy, tuning took 62 s, each trial 245 to 295 s, and the two
known answers 89 s. A trial has as many steps as a real shard, and steps cannot run concurrently.

| Change | Measured alone | Outcome |
|---|---|---|
| Fewer threads for short passes | Four steps took 4.2 s on 1 thread and 6.8 s on 10. Eight declared rows took 7-8 s on 1 and 15-18 s on 13. | Kept. |
| The replay test beside the trials | Hides 29-33 s of CPU time. | Kept. |
| Four concurrent jobs instead of three | 6.0 GiB at the peak with random weights; three took 4.5 GiB with the real ones. | Dropped. |
| glibc keeps freed memory | `pythia-14m`: steps 4.8 to 3.3 s. SmolLM2: no gain. | Workers use it. `init` does not, since its peak memory is already high. |
| One preconditioner for both trials | Would save about 29 s of CPU time. | Not built: the divergence varies with the public rows, and the limit must cover that. |

On the busy machine, `init` then took 385 and 381 s, under loads that differed from the first run's.
On an idle 8-core machine with random weights, calibration took 250 and 211 s, and the trials ended
after 214 and 171 s, against 184 s in one run before. So the thread limit helps only under load, and
no general gain is shown. The floor is the serial chain of tuning, one trial and its measurement.

## Protocol version 3

By py-spy, `init` for SmolLM2-135M-Instruct, 20,000 generated conversations and 240-row shards spent 441 s of thread
time, 68% of it in matrix products: the trials' steps 132, their row gains 114, the held-out gradient 50, tuning 48,
the replay test 26 and the self-test 14. Only fewer rows can save much. On `pythia-14m`, one seed, novels / chat:

| Rows per step of a trial | CPU-s | Norm limit, thousands | Gain, nats |
|---|---|---|---|
| 8, the real shard | 74 / 58 | 206 / 265 | 0.51 / 0.30 |
| 2, as before | 23 / 19 | 187 / 211 | 0.40 / 0.25 |
| 1 | 15 / 13 | 182 / 175 | 0.38 / 0.22 |

| Change | By itself | Outcome |
|---|---|---|
| One row per step | A third less, but further from the real shard. | Dropped. |
| Gains of 16 of a trial's 60 rows | A single trial's spread was off by up to 30%. | Dropped. |
| Gains of 24 of them | 68 CPU-s, calculated. The spread's sampling error grows from about 7% to 11%. | Kept. |
| Rows sorted by length | 16 row gains: 12.2 to 10.8 CPU-s. | Kept. |
| Passes of 700 tokens, not 256 | 10.8 to 14.9 CPU-s. I had expected a gain. | Dropped. |
| The self-test and the measurements as jobs | About 20 s of wall time, calculated. | Kept. |

Three pairs, each run side by side with three threads on a busy machine:

| | CPU-s | Wall time, s | Tuned rate, 1e-4 | Spread, 1e-3 nats |
|---|---|---|---|---|
| Before | 470, 488, 508 | 342, 331, 282 | 12, 11, 14 | 64, 60, 67 |
| After | 394, 419, 428 | 287, 283, 221 | 13, 11, 13 | 58, 49, 60 |

That is 15% less, and far from the 83 s of 0.1.0, whose trials had a few steps.

**A tripled commit window.** Tuning sized the shard by timing gradients. A second estimate, three times a forward
pass's wall time, then found it too slow and raised the window from 420 to 1,384 s. The first estimate now caps it.

**Backing off.** On a random two-layer model of width 2,048, `init` tuned 0.0015 and then refused it, at 2.44 nats.
A tuned rate is now divided by 3, up to four times. With the search forced to its maximum of 0.02, the fourth attempt
passed, at 0.00073 and 0.011 nats. With another data split, 0.005 passed at once, so the divergence there is far
from quadratic in the rate, and no extrapolation could replace the repeated trial.
