# Confirmed deadlines: measurements

[K5](bugs/k5-outage-after-send-by.md) has the rule and its reasons. All runs had four cores of a shared machine.

## Cost

f08ab40 and 7c06e57 ran alternately, with seeds 1-3: `hearthline bench --model tiny --workers 30 --validators 4
--coordinators 3 --storage-nodes 4 --crash-coordinators 1 --crash-storage-nodes 1 --rounds 2 --reveal-window-s 12`, with
batches and shards of 16 sequences and 3 replays per validator. The later commit has other fixes too.

| | f08ab40 | 7c06e57 |
|---|---|---|
| Deadline to client without a fault, s | 0.32, 0.29, 0.23 | 0.30, 0.36, 0.42 |
| The same with the leader and a storage node killed, s | 1.48, 1.40, 1.46 | 1.53, 1.70, 1.79 |
| Refused reveals of 198 | 0 | 0 |

On an otherwise idle 32-core machine, f08ab40 and 7a99292 ran alternately with 400 workers, 20 validators, the same
servers and crash, a reveal window of 20 s, 20% attackers, 15% colluders, 5% pauses and a burst of 70%. No run had a violation.

| | f08ab40 | 7a99292 |
|---|---|---|
| Deadline to client in rounds 1; 2, s | 0.68, 0.39, 0.69; 0.44, 0.46, 0.49 | 0.40, 0.38, 0.69; 0.41, 0.53, 0.41 |
| In round 3, with the crash, s | 0.57, 0.91, 0.53 | 0.83, 1.36, 1.36 |
| Refused reveals of 384 per round | 0 | 0 |

In the two slowest runs, the kills came 0.5 s closer to the deadline, for an unknown reason.

The same workload ran again on an idle machine, with `scoring.evaluation_budget = 40` on both commits and seeds 1-3. No run had a violation.

| | f08ab40 | d679ff0 |
|---|---|---|
| Deadline to client in rounds 1; 2, s | 0.26, 0.23, 0.25; 0.24, 0.23, 0.20 | 0.30, 0.26, 0.26; 0.24, 0.42, 0.26 |
| In round 3, with the crash, s | 0.87, 1.16, 0.69 | 0.78, 1.16, 1.64 |
| Refused reveals of 384 per round | 0 | 0 |

With the default budget, d679ff0 had 44-51 fewer commits per round, which fits its calculated capacity of 351. Its crash rounds then took
0.88, 0.80 and 0.94 s, against 0.55, 0.52 and 1.04 s. d679ff0 also runs the load generators in their own session.

A node that is silent instead of killed costs one round `drain_timeout_ms`. Nothing was measured at full scale.

## The run that lost 17%

One run with 200 workers, 20 validators and two of five coordinators crashing lost 17% of the honest updates. Its command
and logs were not kept. Two runs of f08ab40 with those counts and the tiny model lost none: two rounds with a reveal window
of 20 s, and one with 5 s. [Later runs](bugs/k7-busy-node-delays-reveals.md) with larger updates did lose some. Consecutive log gaps, the review's guess, now extend the commit
window, but `--crash-coordinators` strikes at the reveal deadline.

## Random faults

Seeds 41000-41006 ran with the short windows. Six passed. Seed 41003 is void: the checkout changed during the run.
Seeds 42000-42009 ran at 3a49037 on two cores each, and all passed; their rounds accepted 13 to 35 updates.

Forty runs had the further kinds of fault, at 5eda646: nine seeds each from 101000, 101100 and 101200 and six from 101400 on two cores,
and seven from 101300 on three. Thirty-eight passed. Seed 101000 found [a crash](bugs/read-error-ends-single-coordinator.md), and passed
after its fix. Seed 101002 found [a second bug](bugs/removed-node-cannot-resume-handover.md). All 796 reveals that were sent by
send-by were acknowledged, and 57 of 3,625 later ones were late.

In some of those runs, 29 of 1,080 honest commits were late or never trained; their histories were not kept. Seeds 101000-101006 were
repeated, 101004 twice, on three cores that other work shared. Of 960 commits, 43 were late. Each was sent at least 3.4 s after send-by, and
38 or more after the deadline. A load generator trains its keys in sequence, so short of CPU it misses the window of 8 s, also in rounds without
a fault. Once, a fault added to that: with one storage node cut off, the last keys saw the opening 2 s late, and a generator waits for all its
keys. [The test now checks](bugs/fault-check-exempts-rounds.md) every commit that was sent by send-by.

At f57bc1b, 30 of the seeds 102000-102031 passed. The other two showed faults of the harness: it refused [an exit at the start](bugs/fault-test-refuses-exit-at-start.md), and
unmounted a disk that a killed process still held.

At 8bd9f3f, 100 new seeds ran with 2,000 faults: five each from 110000, 110200, 110400, 110600 and 110800 on two cores, and 111000-111074 with four runs on ten cores.
All passed but 111008, in which a coordinator started on a full disk and exited. That seed passed at eb9be90, whose harness restarts such a node.
All 2,207 reveals and 8,265 commits that were sent by send-by were acknowledged. Of the later ones, 103 of 9,336 reveals and 183 of 3,461 commits were late,
and 274 updates were never trained.
