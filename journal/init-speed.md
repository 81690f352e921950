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
