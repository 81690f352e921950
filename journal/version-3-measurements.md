# Version 3 on one machine: latency, default shards and learning

Commit bb3745e. Timed runs alternate on an idle 32-core virtual machine, without warm-up, with seeds 1, 2 and 3 in that order.
None had a violation.

## Against 0.2.0

    echo 'audit_fraction = 0.05' > s.toml
    hearthline bench --scenario s.toml --model tiny --workers 1000 --validators 20 --tls --attackers 0.2 \
        --colluding 0.15 --paused 0.05 --rounds 1 --reveal-window-s 30 --seed SEED

| | 93f4bf7 | bb3745e |
|---|---|---|
| Deadline to client, s | 11.47, 10.25, 8.19 | 1.43, 1.51, 1.81 |
| The last worker holds the model, s | 11.70, 10.44, 8.37 | 1.43, 1.54, 1.81 |
| Seal to last score, s | 8.17, 8.37, 6.77 | 0.99, 0.46, 0.88 |
| Reveal acknowledgement p99, s | 3.88, 2.86, 2.03 | 1.02, 1.58, 1.40 |
| Refused, of 966 reveals | 0, 0, 0 | 0, 0, 0 |
| Loss drop | 0.205, 0.223, 0.278 | 0.219, 0.231, 0.279 |
| Busiest validator's evaluations | 45, 45, 45 | 53, 56, 56 |
| Coordinator's CPU seconds | 26, 27, 22 | 13, 13, 14 |

The median is 6.8 times shorter, for a quarter more evaluations. In the first two old runs, the cores waited 44 and 54 s in total
for the host, against at most 11 s in the others. The third pair, 4.5 times, is the fairest.

## Default shards against 16 rows

The stand-in model. TOML cannot unset the shard size, so this uses `prepare_run` and `run_machine` of `hearthline.bench`, with

    Scenario(workers=12, validators=8, rounds=2, seed=SEED, commit_window_s=70, reveal_window_s=24,
             audit_fraction=0.1, init={"shard_sequence_count": None})  # or 16

`taskset` pinned each validator to one core. Round 2 replays shards of round 1.

| | 16 rows | Fitted by `init` |
|---|---|---|
| Rows; replays per validator | 16; 8 | 440, 440, 384; 1 |
| Deadline to client in round 1, s | 4.05, 4.97, 4.71 | 4.29, 3.60, 3.83 |
| In round 2, s | 5.76, 4.61, 3.85 | 3.74, 3.77, 3.95 |
| Busiest validator's CPU share of round 1 | 29%, 29%, 29% | 22%, 20%, 21% |
| Of round 2 | 32%, 34%, 29% | 59%, 50%, 55% |
| Audits passed in round 2 | 11, 12, 8 | 1, 1, 1 |
| Missed commits, of 24 | 0, 0, 0 | **8**, 0, 0 |

Both targets hold here: validators keep at least 41% of a round free (target 20%), and the worst pair of rounds has a ratio of 1.06
(limit 1.25). Step votes take nearly all of the wait. Not measured: the default windows of 420 and 120 s with two replays, and a full
scoring load; 15 updates cost a validator only 10 to 18 evaluations.

**Fitted shards leave less slack than I expected.** `init` sizes them for 35% of the window, but with 12 keys training at once, a
whole update with its file took 54 to 66 s of the 70. In the first run, 5 and then 3 of the benchmark's 12 keys missed the commit
deadline, so its rounds scored only 10 and 12 updates. The standard worker's timer was not examined.

## Learning

    python -m benchmarks.learning out --data /usr/share/perl/5.36.0/pod/*.pod --only 'tiny/pool-*' \
        tiny/attack-none tiny/attack-unaudited 'tiny/adam-*' 'tiny/own-*'

Debian's `perl-doc`, seed 707, one run each. Only Adam at 120 rounds ran its whole grid. Other lengths moved through the grid until no
neighbor was better. Adam at 960 rounds had three rates at batch 8, which affects only the figure for 256 workers.

| Tiny model, workers | 4 | 16 | 64 | 256 |
|---|---|---|---|---|
| Test loss | 2.0019 | 1.9158 | 1.8845 | 1.8771 |
| Against Adam (0.2.0) | 3.7 (3.7) | 10.4 (10.4) | 15.6 (15.6) | 17.4 (17.3) |
| Against the pool's optimizer (0.2.0) | 2.6 (2.6) | 6.5 (6.4) | 9.5 (9.5) | 10.5 (10.5) |

| One process, rounds | 60 | 120 | 240 | 480 | 960 |
|---|---|---|---|---|---|
| Adam | 2.0696 | 1.9922 | 1.9363 | 1.8827 | 1.8356 |
| The pool's optimizer | 2.0286 | 1.9571 | 1.8973 | 1.8458 | |

48 honest workers reach 1.8876. With 32 attackers added and no audits, they reach 1.8868, which is 100.1% of the reduction. The attackers
have 12.4% of the weight. At least 99.9% of honest updates were paid in every run.

Not repeated: the stand-in, pythia-14m, default shards, in-round audits and the runs of 200 rounds. The plot therefore remains that of 0.2.0.

## Other figures that the manual of 0.4.0 showed

| Release 0.2.0 | Result |
|---|---|
| `late-reveals.toml` under 2,600 uploads, with and without TLS | None of 420 late uploads per run was accepted. Of 420 honest reveals, up to 15 near the deadline were refused. |
| `commit-flood.toml` under 10 cores | All 48 workers kept their slots and their pay. Finality took 1.05 times as long, and validators 0.84 times the CPU. 15 of 16 newcomers got a slot. |
| `benchmarks.soak`, 300 rounds | All verified. The coordinator grew from 72 to 80 MiB. An empty replacement served after 5.7 s. |

In release 0.3.0, `benchmarks.large_model` ran one round of a 1.3B model on 8 cores, with random weights, 64-token sequences and 41 MB updates. The standard worker was paid, and the round verified.

| Role | Peak memory | Disk |
|---|---|---|
| `init`, which took 23 minutes on busy cores | 15.7 GiB | |
| Worker | 8.1 GiB | 2.6 GiB |
| Validator, without an audit | 8.1 GiB | 2.6 GiB |
| Coordinator | 61 MiB | 8 MiB |
| Storage node | 85 MiB | 757 MiB |

Commit 3cde498f has the plot of 0.2.0's learning, with the stand-in and pythia-14m.
