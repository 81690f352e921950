# Fitting the demo into five minutes on two cores

The demo is a benchmark scenario, so the same checker judges it. Every run below had three rounds of
the stand-in under `taskset` with two cores, on a 32-core machine that other work kept at load
average 50 to 160. Those cores were not exclusive, so the wall times are noisy. No run on idle cores
was made.

| Configuration | Wall time | CPU time |
|---|---|---|
| 4 validators, 4 step candidates, shards of 64 sequences | 318 s | 385 s |
| 3 validators, 2 step candidates | 351 s, at twice the load | 266 s |
| Also shards of 32 sequences (the shard proof gained a backward pass meanwhile) | 207, 240, 271 and 194 s | 243 to 273 s |

In a pool this small every validator runs every step candidate, so the first change saved the most
CPU time. The second shortened the commit windows from 50 s to 29 s in the first such run; they are
sized from the time of one update, and had been almost half of the wall time. The model, the
held-out batch and the scoring limits are the defaults.

## A copier was paid

The `replay` attacker at first also submitted averages and noisy mixtures of public updates, with a
valid shard proof. In round 3 of the 207 s run it earned 18% of the workers' reward. Such an update
does lower the loss, and the scorer cannot tell it from honest work. Those variants are now the
behavior `replay-disguised`, which the demo does not run. The weakness remains, and the demo's
documentation says so.

## A regression in version 3

The benchmark's commit window gained [an allowance for replays](commit-window-use.md#late-commits-in-the-benchmark). The demo
replays in the reveal window, so its workers were idle for most of that time. Such runs no longer get the allowance. Two cores, one run each:

| Code | Other load on these cores | Commit window | Wall time | CPU time |
|---|---|---|---|---|
| 93f4bf7 | some | 32 s | 317 s | 340 s |
| 9ed0330 | some | 89 s | 503 s | 393 s |
| Without the allowance | some | 40 s | 333 s | 376 s |
| The same, with later changes | none | 36 s | 289 s | |

Beside other load, some replays missed their round, and the backdoor got a pending reward. I took that for a second regression, but
validators used the same CPU time as in 0.2.0, and on idle cores all replays finished.
