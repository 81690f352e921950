# The tail of scoring after the deadline

## Problem

The first full-size run of version 3, on 206 machines, was final 8.5 s after the deadline. The main wave closed at 2.6 s, its last member
reported at 4.1 s, and the seal closed a wave of stragglers at 4.3 s. Scoring still ended only at 6.4 s.

My first guess was the extra grace of a wave with few reporters, since its terms add up to 2.05 s. But the last leaf was followed by range sums,
which a wave that small does not have. The run kept no times per task, so I gave `benchmarks/simulate_rounds.py` what it lacked: an exponential delay for
each reveal, a drain per storage node, and validators that pause during the round. The main wave then needed 2.4-3.2 s, although its
majority reported after 0.44 s. Its last leaves were of two kinds:

- **Late backups.** A committee with two suspended members lost one or two more. A backup has no precomputed gradients, and needed 1.2-1.9 s.
- **Reviews of row checks.** They started with exactly their margin of 11 voters, although one was known to dissent. That cost a second log cycle, or a timeout.

After scoring, a silent assignee could hold the last leaf sum for 2.4 s, because a sum without peers is late only after a timeout.

## Changes

The options are `--rounds 1 --late-pauses --straggler-ms 200 --reveal-ms 1000 --hop-ms 220 --strategies mixed`. Seeds 10-13 tuned nothing.
They were final at 7.89, 6.31, 6.02 and 5.54 s, and now are at 4.53, 4.95, 4.76 and 4.62 s.

| Change | Seconds lost without it | Cost |
|---|---|---|
| A wave closes whenever the draining nodes fall to a fifth: at 40, 8, 1 and 0 of 201, instead of 4 and 0 | 0.45, 0.48, 0.39, 0.22 | About 40 more leaves |
| A leaf of the last 5 s gets the backups with which it survives two further failures | 0.43, 0.03, 0.75, 0.63 | 0.8% more measurements |
| A review of one row check starts with 27 voters | 1.30, -0.14, 0.03, 0.38 | Up to 14 more row checks each |
| The last eight leaf sums of a group get three assignees | 0; about 2 on a tuning seed | Two more uploads each |

With `--straggler-ms 600 --hop-ms 150 --slowdown 0.7`, the seal comes at 4.7-6.4 s. Finality followed it after 2.20-3.03 s, and now does after 1.55-1.93 s:
one straggler's report and sum, the join and the step vote. Three seeds with 40 MB updates are unchanged. If all colluders accuse workers, a round
takes 7.5 s before and after; if all force reviews, 10.2 s instead of 11.3 (one seed each).

More small waves must not shorten grace. A straggler wave's grace therefore starts no earlier than that of the wave it missed. Its extra grace is
now added only to the assignee's backlog, not to the wave's own pace. What remains when colluders report at once is unchanged.

## The model

It was stored 0.36 s after the step vote had ended. Each node builds its candidates while it sends the mean to 100 workers. Those downloads
now pause during a build. On loopback with TLS, both candidates are in place after 0.05-0.19 s instead of 0.16-0.33, and the last worker has the mean 0.06 s later.

Two further delays are evident in the code, but not measured. A holder confirmed the first candidate only after building the second. And a holder whose
status lacked the mean answered that it had no copy, so the model was sent to it, possibly between sites. It now waits for its own build.

| Not built | Why |
|---|---|
| Add range sums as they arrive | Joining 13 vectors takes 35 ms of the stage's 450. |
| Close the main wave at the deadline | About 900 reveals were still unacknowledged, so the next wave would have had nearly as many reports. |
| Recompute a lost range sum sooner | It cost one simulated round 4 s, but needs its holder to crash between logging it and the first copy. |
