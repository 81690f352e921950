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

## Saturated coordinators

Three full-size rounds were final at 7.2, 7.4 and 5.9 s, much later than simulated. The simulation priced neither the coordinators' work per entry nor a
validator's work per request. With both, its log also advances only every 0.4-0.6 s after the deadline. The options below are
`--rounds 1 --late-pauses --straggler-ms 300 --reveal-ms 800 --hop-ms 100 --strategies mixed --entry-ms 0.35 --part-ms 3 --slowdown 0.7`.

| Final, s | Seeds 0-3, which chose the value | Seeds 10-13 | Seeds 10-13, with standby assignees |
|---|---|---|---|
| `seats_per_validator` 8: 457 leaves per wave | 5.58, 5.46, 4.80, 4.84 | 4.96, 5.26, 5.31, 5.50 | 5.08, 5.00, 5.10, 4.99 |
| 4: 228 leaves | 4.35, 4.18, 4.20, 4.08 | 4.14, 4.61, 4.76, 4.25 | 4.17, 4.56, 4.79, 4.22 |
| 2: 114 leaves | 7.08, 4.13, 5.00, 4.67 | | |

Two seats lose their time in scoring, probably because a backup measures a whole leaf without precomputed gradients. The risk per leaf, and so per update, stays
9.75e-6. In 10,000 rounds, `benchmarks/leaf_risk.py` found 41 captured committees with 8 seats, and 20 of twice the size with 4.

The storm scenarios set 4. The default is still 8: with 8 or 10 validators, 4 seats load the busiest one 14% above the mean. A default in `init` would miss
the pools whose validators register later, as those of `bench` do. A limit on the number of committees would fit all sizes, and is not built.

**Standby assignees.** From 5 s before the deadline, the scheduler keeps three reliable assignees on each range sum, and two on each leaf sum once few are open.
With 4 seats, that gains nothing on these seeds. It insures against a range of an early wave whose two assignees both fail: their replacement reads every input.
A validator also freed a sum's inputs before its upload, so a task that was repeated with a new holder downloaded all of them again. Neither is proven
to have caused the range sums of 1.2 and 2.0 s.

## A full-size round, task by task

`bench` now keeps the times of every task, which `benchmarks/task_timings.py` prints. One round of d2ed051, with the crash, was final at 5.75 s. It had 4 seats and no standby
assignees. The harness had also run validators at niceness 10, because it counted those of all machines; that was corrected at the same time.

- Everything but the last 14 leaves was summed at 3.37 s. One storage node held the seal, and with it those leaves, until 3.62 s.
- After the seal came reports and one confirmation (0.55 s), leaf sums (0.03), range sums (0.35), the join (0.28) and the step vote (0.91).
- In the median, a voter got its task after 0.15 s, waited 0.29 s for the mean, computed for 0.24 s and was logged 0.14 s later.
- Range sums took up to 1.5 s while the log was busy, without any replacement. No assignee needed more than 0.64 s to read and add its inputs;
  logging an upload took up to 1.0 s. The slow log is therefore the likelier cause of the earlier gaps. I had guessed failed assignees.

| Not built | Expected gain |
|---|---|
| Close the stragglers' wave while one node still drains | Only for reveals that are logged by then |
| Let storage join a wave of ten leaf sums itself | The 0.35 s of its range sums, less a longer join |
| The servers' event loop for validators; fetching the step batch before the mean | Not measured |
