# Checks that test what ships, and take no excuse from it

All tests of 0.5.0 passed, yet testers found about 90 bugs in two hours. The fault runs had early closing off, short windows, no bucket and at most four storage hosts.
Several checkers had also been loosened to fit the release, and took their limits from the code or the record that they checked.

## Defaults

`bench`, the black-box check and the shared test pools now keep `early_close_ms`. Of 1,579 protocol tests, seven failed: an early close left their validators the time for replays that the tests deny them.
A real pool reaches the 20 s only on a slow machine, so I ran 820 tests of storage and coordinators with 1 ms instead. Four need an open window, and now say so. Two others failed on four overloaded cores for unrelated reasons.

**A wrong guess:** an early close of the commits moves the reveal deadline. It does not, and `bench` aims its reveals at that deadline, so the scenarios keep their load.
Fault runs set `reveals_early` to close both windows. Times then count from the early close, or they would be negative.

The default alone changes little: a key that reserves and never delivers holds a window open, and most runs have such attackers. The black-box check therefore still never closes a window early.

## Random runs

Seeds from 400000 draw the settings. Earlier seeds keep their faults. Each run had four cores:

| Seed | Settings | Result |
|---|---|---|
| 400016 | Early closing, bucket, retention, open training, seven hosts, rolling restart | Passed in 294 s; all 8 rounds closed early |
| 400000 | Bucket, retention, three sites, an isolated site | Passed in 186 s |
| 400010 | 4.4 MB updates, bucket, retention, replay extensions, rolling restart | Passed in 447 s; all 13 rounds were extended |
| 400007 | Early closing, slow replays, seven hosts, rolling restart | No verdict: my timeout of 480 s stopped it in the last of 11 rounds |

Copies were checked only after the last round, when the pool pauses and storage is idle. They are now also checked between rounds, 60 s after a blob's round and after the last fault.

**My first version checked nothing.** With the fix for [starved background work](bugs/early-close-starves-background-work.md) reverted, seed 400016 still passed. Its rolling restart probably left too few quiet rounds.
The first three runs above had that version. Runs now have 7 or 13 rounds without faults, record each check, and fail without one.
A five-round pool with a bucket then failed after round 4 with that fix reverted (8 blobs missing in the bucket), and passed with it.

## The checkers

| Check | Before | Now |
|---|---|---|
| Honest keys in `bench` | Warnings for refusals; weight was not examined | A key that could start a message `failover_ms` before its deadline must keep its slot, pay and weight. |
| Replay limit in `bench` | From the product's `plan_samples` | From the manual, for only as many samples as keys are vetted: 25 instead of 32 for the default scenario. |
| A paid copy in `bench` | Excused by the record, if the key trained in any round | The history must also show an earlier honest update, and vested pay after it. |
| Weaker buried poison | Allowed | At most 5% of a round's `buried-poison` updates, or one, may be paid. |
| Rewards and claims | A range | Exact. |
| Refunds | An upper bound | Also a lower one: 96% of what the keys would have earned without the cheaters. |
| A mean before finality | Not compared | It must be a weighted mean of the round's updates, by least squares. Wrong weights still pass. |
| Weights | No random rounds, and no open training | 144 random rounds of 50 updates through the state machine, in both modes. |
| Evaluations in the black-box check | A credit for announced replays, and for logged ones up to a fixed cap | No credit for announcements. The cap is what the rules can ask of a validator in that round. |

**Why the last one still reads the validator's counters.** No record has the replay of a key that never reveals. Without those, the limit was 64, and a validator had 56 on starved cores, 37 of them for replays.
A limit from the rules alone is about 115 there, and would hide excessive scoring. The check takes the lower of that and the limit from the counters.

**Why `failover_ms`, and not the published send-by.** That comes from the product, and a wrong early close would move it. In windows under 10 s it is the stricter one, and random runs still apply it too.

A vetted key's missing weight is excused by a fallback only if the run gives a cause: too few vetted keys, colluders, a fault of a validator, or a vetted attacker. The storm always has one.
