# A newcomer's wait with two replays per validator

**Problem.** To leave validators 20% of a round, default shards get two replays instead of eight
([audit gaps](audit-gaps.md)). At 50 workers per validator a newcomer then waited 50 rounds, where the limit is 30.

| Option | Wait, calculated | A validator's work, of 432 s allowed |
|---|---|---|
| Two replays | 50 | 343 s |
| A fractional budget of 2.6, with the measured scoring cost | 39 | 432 s on average, 490 s in some rounds |
| Four replays | 25 | 637 s |
| `audit_size=1` | 25 | 343 s; nobody could contradict a colluder |
| **A higher priority for keys without held pay** | 20 | 343 s |

An active key's priority grows with the cube of its age, so a factor of 16 gives 40% of the wait. Leads and draws do not change.

`python -m benchmarks.vested_pay --workers 1000 --validators 20 --rounds 400 --replays 2 --newcomer-round 260 --colluding 0 --honest H`,
one run each. With H = 0.95, the other keys have the benchmark's cheating and one-round strategies.

| Factor | H = 1: newcomers' median (longest) | Between later audits | H = 0.95: newcomers' median (longest) | Between later audits |
|---|---|---|---|---|
| 1 | 52 | 52 | 59 | 57 |
| 8 | 26.5 (33) | 51 | 36 | 71 |
| **16** | **21 (30)** | **52** | **32 (44)** | **76** |

I first chose 8, whose calculated wait is 25. But keys that started together stay bunched, and a newcomer behind them took 33.

The price: a key that always fails never holds pay, so it too is audited sooner, at nine replays each time. That lengthens
established keys' interval by a third in the last column. In exchange, its awards are forfeited sooner.

With `--workers 400 --validators 40 --rounds 30 --replays 2 --seed 2` and 15% colluders, no key that always cheats vested anything
with either 1 or 16. Occasional cheats earned 0.59-0.98 and 0.62-0.98 per trained update.

**What no order can mend.** When all keys start at once, each needs six replays, and the last waits 168 rounds (`plan`: at least 151;
0.2.0 gave 82, with validators that never rest). With 15% colluders that are replaced in every round, 3.6 first audits passed per round instead of 6.
With 40 MB updates, `init` shortens shards to keep previews; five replays then fit, and the calculated waits are 8, 20 and 61 rounds.

**Idle time cannot shorten it (calculated).** With [shards of 30% of the window](commit-window-use.md#sizing-the-default-shard), a replay
takes about 136 s. A third would leave 24 s of the allowed 432 s for scoring. Giving further replays to whoever is idle would favor colluders, which
answer without work. Only shorter shards or more validators help.

## Cheaters that samples catch

With certification and 64% cheating keys, a later newcomer waited 19.5 rounds instead of 15.5. We counted the audits of 40 rounds by kind. Samples caught 100 vetted cheaters,
where audits had caught 22. Each took a disputed audit with 22 draws, and then returned as a key without vested pay, with the factor of 16. Established keys got 16 audits instead of 102.

`benchmarks.vested_pay --workers 600 --validators 40 --newcomer-round 1 --rounds 40`, seed 0. With `--replace-keys`, a cheater takes a new key after each failure.

| Median rounds to a first vested pay: keys from round 1, 10 later newcomers, keys that submit once | Same keys | `--replace-keys` |
|---|---|---|
| Release 0.4.0, under the same script | 12, 15.5, 50 | 12, 14.5, not measured |
| Before | 13, 19.5, 54 | not measured |
| **No factor after a failed audit, and no spare auditors in a lasting fallback** | 13, 16, 44 | 12, 19, 52 |
| Also two of three audits for active keys (dropped) | 11.5, 15.5 | 13, 20 |

We did not measure the two chosen changes separately. The second column suggests that the first gives nearly all of the gain. We had expected the last row to help against new keys too.
Probably it does not because a fifth of the active keys count as departed in each round, having had no gain, and take that share anyway.

On new seeds, one run each, for keys from round 1 and later newcomers:

| Options | 0.4.0 | Now |
|---|---|---|
| `--seed 11` | 12, 15 | 13, 15.5 |
| `--seed 12 --noise 300` | 12, 15.5 | 13.5, 17 |
| `--seed 13 --noise 300 --honest 0.95 --rounds 64` | 15, 15.5 | 15, 17 |

A factor of 64 gave 13.5 and 16 on seed 12, but cut established keys' passed audits from 60 to 42, against 95 in release 0.4.0. We kept 16.

**So the wait is still up to 1.5 rounds longer, and 4.5 if cheaters replace their keys.** Such a key looks like any newcomer, so no order can help; only cheaper failures or more replays could.
