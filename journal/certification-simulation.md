# Certification in the simulator

The rules of [certification](certification.md) had run only as a prototype without colluders. These runs use the real state machine and scheduler
with scripted validators: 15% collude and know their allies' draws, and 5% are paused. No model runs, and all times but CPU times are simulated.
`python -m benchmarks.certification` has five parts. We debugged on seeds 0 to 2 and report seeds from 1000, unless a table says otherwise.
The machine was shared, so several runs are shorter than the command's defaults.

## What the simulator found

**Silent colluders added 217 s to a small round.** A round that its replays cover waited for every vote. An absent auditor is noticed after two
replays' time, and its replacement needs a third. Our first runs showed nothing, because their replays took 5 s and the reveal window hid that.
With shards as long as `init` chooses (29 s), 40 validators and 20 workers (seeds 1 and 2):

| Strategy | Added before | After (seeds 1000 and 1001) |
|---|---|---|
| `ignore_samples` | 217 and 185 s | 0.16 and 0.11 s |
| `contradict_samples` | 173 and 19 s | 0.16 and 0.17 s |
| `answer_never` | 198 and 126 s | 0.47 and 1.32 s |
| No colluder: the whole round | 4.7 and 30.0 s | 4.6 and 4.6 s |

The options, by calculation for 400 validators:

| Option | Result |
|---|---|
| Only stop waiting | A vote needs all nine of its first auditors, so 87% of the updates lose their weight. |
| Replace absent auditors at once | Four more replays per validator do not fit the reveal window. |
| Announce 27 auditors per vote | Three times the replays, and 7% of the votes still wait. |
| Samples instead of votes | A pool whose validators are slower than declared would merge nothing. |
| Stop waiting, and let two thirds of the first auditors confirm a vetted key (chosen) | 91% are confirmed. Colluders hold six of nine seats in 0.06% of the votes, like all seats of a sample. |

The wait ends once most first auditors have answered and the others have had as long again, so a pool that is merely slow still waits. An unvetted
key needs the whole vote, since it may always cheat. If that is unfinished, it has no weight, and a later round's audit vests its pay. A pool of up to
six validators has no colluder at 15%, and one absent validator is a large share of it, so it waits as before.

**Announced replays starved the audits.** They ran first, so validators too slow for them finished no audit of an earlier round. In six rounds with
replays longer than a round, nothing vested and no key was vetted. We first took this for a test that needed more rounds. Now an audit goes first if
a whole round has finished none, which leaves at least one replay in two rounds.

## False weight

The attacker's keys are vetted again for free. A false update has the largest weight, about 1.5 times the mean. A key that a colluder warns trains,
unless all its auditors collude. After a dispute, when a fallback will follow anyway, 2.5% of the keys cheat. The keys that do not cheat draw
samples away from those that do: they send full shards, shards of 8 sequences (almost no weight), withhold every second update, or reserve late.

`model` searches the cheating share and the colluding seats with which a sampled key cheats, on the real draws and verdicts. It then measures the
best attack over 200,000 rounds of another seed. The best share was 0.5-1% of all keys.

| Validators | Share of the keys | Full | Partial | Withhold | Late | State machine, partial |
|---|---|---|---|---|---|---|
| 400 | 1% | 0.105% | 0.105% | 0.105% | 0.104% | 0.19% in 66 rounds |
| 400 | 10% | 0.112% | 0.123% | 0.115% | 0.105% | 0.14% in 66 rounds |
| 400 | 30% | 0.126% | **0.177%** | 0.141% | 0.103% | 0.16% in 120 rounds |
| 40 | 30% | 0.120% | 0.169% | 0.137% | 0.106% | 0.10% in 120 rounds |
| 12 | 30% | 0.116% | 0.164% | 0.140% | 0.114% | 0.20% in 120 rounds |

With 1% and 10% of the keys, 40 and 12 validators gave 0.11-0.13%. Each run of the state machine has 1,000 workers and only three to five
fallbacks, so it shows that the model has the right size, and no more. The goal of 0.2% holds, with less room than the calculated 0.11%: we had not
counted short shards, which take 30% of the samples and add no weight. A larger share of the keys would exceed it. Every such attack keeps the pool in
the fallback for about 90% of its rounds.

## Fallbacks that colluders cause

100 rounds of 400 honest, vetted workers, with two replays per validator.

| Strategy | 400 validators | 40 | 12 |
|---|---|---|---|
| `contradict_samples` | 0 | 0 | 0 |
| `refute_samples` | 2% | 1% | 0 |
| `ignore_samples` | 0 | 0 | 0 |
| `contradict_samples`, and a new key for each excluded colluder | 10% | 4% | 0 |
| `refute_samples`, likewise | 1% | 2% | 0 |

None of these 1,500 rounds lacked confirmations, and no honest auditor was excluded. The 10% needs an operator who registers 987 new keys without
`stake_delay_rounds`. Exclusion costs no stake, so it is the operator who must refuse that.

## Work

400 validators with eight replays each, the `mixed` strategy, and a quarter of the keys new if the round has room for them (seed 1).

| Workers | Batch size | New keys | Most evaluations | Replays: mean, most | CPU time of the state machine |
|---|---|---|---|---|---|
| 25,000 | 64 | 6,250 | 27.3 | 15.0, 20.4 | 8.7 s |
| 100,000 | 64 | 25,000 | 37.5 | 15.9, 24.0 | 24.2 s |
| 25,000 | 16 | 6,250 | 36.9 | 14.4, 19.0 | 8.5 s |
| 100,000 | 16 | 6,686 | 44.4 | 14.4, 19.0 | 23.2 s |

Evaluations do not include the replays. An unscreened update counts as `PRODUCT_TOKEN_COUNT` tokens, which is the protocol's estimate.
Replaying one round's log with 20,000 workers took 7.0, 7.2 and 6.6 s of CPU time, against 7.8, 7.1 and 5.4 s in release 0.4.0. After the deadline
it took 0.9-1.6 s against 1.1-1.4 s. The noise exceeds the difference.

## Seconds that colluders add

Against the same round without colluders. No honest validator was suspended or lost stake in any run.

| Validators, workers | Without colluders | Most added without a loss of stake | Before [the changes](silent-validators.md) |
|---|---|---|---|
| 12, 8 | 4.5 s | 0.33 s | 0.71 s |
| 12, 500 | 5.0 s | 0.25 s | 0.57 s |
| 40, 20 | 4.7 s | 0.80 s | 1.33 s |
| 40, 2,000 | 5.0 s | 0.72 s | 1.21 s |
| 400, 60 | 2.8 s | 0.35 s | 1.18 s |
| 400, 20,000 | 2.9 s | 0.43 s | 1.26 s |

All 27 strategies ran on seed 4000. With 40 validators, and with 400 and 60 workers, the three silent ones also ran on seeds 4001-4003. The last column has other seeds.
Silence is always the worst.

An uncovered round waits for no replay: with 29 s replays, 2,000 workers took as long as with 5 s ones, also when the colluders answered none.
Idle reservations once made a round drop its sample and wait for votes that started when the commits closed: 22.3 s instead of 0.4 s in
`test_idle_reservations_start_no_late_replay_beside_a_sample`. Now the sample stands if one of its keys commits, and an unvetted key that drew no vote has no weight.
A round in which no sampled key commits still waits, since it could merge nothing else. Its commitments are covered.

## After the changes to grace and backups

Seed 4000, 400 validators, no violation in any run.

| Run | Result |
|---|---|
| `weight`: 30% of 1,000 keys, partial shards, 100 rounds | False weight 0.117%; 88% of the rounds fall back |
| `fallback`: `contradict_samples` with new keys, 400 workers, 100 rounds | 3% fall back |
| `fallback`: `refute_samples`, 400 workers, 100 rounds | 2% fall back |
| `work`: 100,000 workers, batches of 64 and of 16 | At most 35.4 and 44.2 evaluations, and 23 and 21 replays |

No rule of the sample changed, so 3% against the earlier 10% is the noise of 100 rounds. We calculate a mean of 4.5%.

## Pay

`benchmarks.vested_pay --workers 600 --validators 40 --newcomer-round 1`, one seed each, against release 0.4.0. The colluders falsify audits.
With `--noise 300`, that many new keys per round declare rows that fail half of their checks. A fifth of the synthetic updates has no gain.

| Median rounds to a first vested pay | 0.4.0 | Now | 0.4.0, noise | Now, noise |
|---|---|---|---|---|
| `--honest 0.95 --rounds 64`: 570 keys from round 1 | 14 | 12 | 15 | 14 |
| The same: 16 later newcomers | 12 | 12 | 14.5 | 15.5 |
| 64% of the keys cheat, `--rounds 40`: 216 keys from round 1 | 12 | 12 | 12 | 13 |
| The same: 10 later newcomers | 15 | 18.5 | 14 | 20.5 |

The last row was a miss; [the audit order](audit-order.md#cheaters-that-samples-catch) has its cause and the current figures.
Honest keys that stay were paid every reward and claim. Keys that submit once and leave lost 1.4%, in claims that expired.

| Vested pay per honest update, relative to an honest key | 0.4.0 | Now |
|---|---|---|
| Cheats in 1% of the rounds | 0.96 | 0.96 |
| 10% | 0.88 | 0.72 |
| 50% | 0.63 | 0.37 |
| Cheats once it has vested pay | 0.90 | 0.37 |
| Always cheats | 0 | 0 |

The noise keys vested nothing, but 6.6% of their pay became pending, against 3.7%. The difference fits the updates with exactly one failed check whose
repetition the round no longer waits for. Those are [now deferred](row-repeats.md#an-accusation-that-stays-undecided). `benchmarks.sybil_pay --sybils 100` gives the same pay as release 0.4.0 under all six attacks.
