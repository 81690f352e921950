# The baseline

Commit 20f6567, whose tree is that of 04ae8cb. It defaults to `exact` scoring: the whole held-out batch
runs through every update as soon as the update arrives, on oneDNN kernels. The parts were written
in parallel, so the commit already contains juries, spares, checksums and an unused `bounded` mode.
Against it, a speed-up is almost entirely that of `bounded` scoring.

All runs use the stand-in model and `--validators 20 --coordinators 3 --scoring exact --attackers 0.2
--colluding 0.15 --paused 0.05 --burst 0.7`, with `evaluation_time_ms = 1600`, through `bench prepare`
on 4-core virtual machines. Each ran once, and none had a violation.

| Workers | Machines | Rounds | Deadline to final | Evaluations | Reveal acknowledgement, p99 |
|---|---|---|---|---|---|
| 100 | 6 | 1 | 48.1 s | 73 | 0.41 s |
| 200 | 6 | 1 | 125.3 s | 120 | 0.45 s |
| 400 | 6 | 1 | 308.6 s | 198 | 1.14 s |
| 200 | 10 | 3 | 90.7, 87.5, 97.8 s | 120-123 | 0.35-0.56 s |
| 1,000, evaluations padded to 2 s | 10 | 1 | 858.8 s | 401 | 0.82 s |

In the last run the final report came at 678 s. The next 167 s were the grace period of the paused
validator, whose estimated backlog is conservative.

Two attempts on one shared 32-core machine were abandoned at a load average above 140.
