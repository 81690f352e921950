# Fitting shards to the validators' replays

By default, shards are [sized for the measured speed](#the-default-in-the-end), and a small pool's window grows. The first rule below still applies to a fixed `commit_window_ms`.

## The problem

`init` gave a shard 30% of the commit window on its own machine, and supports validators that are three times slower. That left
time for one replay per round. [Certification](certification.md) adds replays that must end before the commits close: 1 per validator
for 400 validators, 9 for 12, and 30 for 3. A late sample confirms nothing, so the round falls back.

## The rule

At `evaluation_time_ms`, a validator's replays of the open round take at most 80% of the time from the cutoff to the commit deadline.
With two audits of earlier rounds and the scoring, they take at most 80% of the round. A shorter shard gets up to eight audits.

These are the limits for the stand-in model, whose `evaluation_time_ms` was 6,087 on a loaded machine. Version 4 chose 688 sequences.

| Validators | Replays of the open round | Shard | `validator_percent` |
|---|---|---|---|
| 3, sized for the sample | 30 | 18 | 87 |
| 3, sized for 12 workers (chosen) | 8 | 139 | 74 |
| 12 | 9 | 68 | 13 |
| 40 | 10 | 63 | 15 |
| 400 | 2, with the votes on newcomers | 189 | 10 |

The rule is a calculation from the cost model. The share of rounds that fall back on the slowest validators has not been measured.

## What the shorter shards cost

`certification_study launch --keys 12 --validators 4 --seed 2207` on the dictionary, with the tiny model and one seed. Every round merged all 12 updates.

| Shard | Loss in round 10 | 20 | 30 | 33 | Rounds that 688 needs for that last loss |
|---|---|---|---|---|---|
| 688 | 1.818 | 1.728 | 1.702 | 1.698 | |
| 136 | 1.916 | 1.811 | 1.769 | 1.766 | 17 |
| 64 | 1.963 | 1.867 | 1.808 | 1.803 | 12 |

So certification costs no learning [at equal shards](certification-study.md#learning-from-the-launch), but these defaults make a small pool two to three times
slower per round. The goal, version 4's round-30 loss within 33 rounds, is missed with each version's own defaults. We had relied on the equal shards,
and on an earlier finding that long shards gain little. Larger pools were not measured. Not tried: sizing for the validators' measured speed
instead of a third of it, and a smaller sample for few validators.

## Growing the window instead

The work is fixed: 40 samples with honest, present auditors take 90 replays with 3 validators, 108 with 12, and 392 from 20 on. A worker's shard costs 2.1 gradients per
sequence and a replay 1.15. So a validator of the same speed replays under two shards while a worker trains one, and long shards, short rounds and few validators exclude each other.

| Option | Shard, relative to version 4 | Outcome |
|---|---|---|
| Size for the measured speed, not a third of it | 0.3 for 12 to 40 validators, 0.1 for 3 (calculated) | Not built: between the rows of 136 and 688 above, so about 21 of the 30 rounds. |
| Let only covered rounds wait, with long shards | 1 | Not built: the 13th worker would make every round fall back. |
| Fewer auditors or samples | | Not built: either raises the bound on false weight. |
| Shrink the shard in each opening | follows the validators | Not built: the rate, the reference and "a full shard" all depend on it. |
| Replays in parallel processes | 1, with 3 to 10 cores per validator | Not built. It is the only option that keeps both the shard and the round. |
| **Move the deadline at the cutoff** | 1 | Chosen. The number of replays is known then, and the draws are unchanged. |

The window grows only in rounds that draw a sample, and shrinks as validators join. **The price is time**: [rounds of 30 minutes](../docs/performance.md#pace) with 12 validators, and 96 with 3 validators and 100 workers.
By the table above, 17 such rounds equal 33 with a fifth of the shard, which need 2.5 times less time. So this default restores the loss per round, and per `round_reward`, but not per hour. `init` prints the longer window.

`certification_study launch --shard 16 --seed 1101 --unmerged 6` on the dictionary, with the audit budgets of default shards. Version 4's losses are [the earlier ones](certification-study.md#learning-from-the-launch).
Both releases now choose the same shard, but one of that length was too slow to run with these numbers of workers.

| Workers, validators, `replays_per_validator` | 0.4.0 in round 30 | Now, in rounds 30 and 33 | First reached in round |
|---|---|---|---|
| 100, 3, 11 | 1.835 | 1.840, 1.825 | 33 |
| 500, 3, 11 | 1.829 | 1.826, not run | 30 |
| 100, 12, 2 | 1.835 | 1.855, 1.844 | not by 33 |

No round fell back. Twelve validators with two audits each vet only three keys a round; with eight they reached that loss in round 31, but long shards leave no time for eight.

**The margin.** With 1.4 gradients per replayed sequence, 12 validators that were 20% slower finished no audit of an earlier round in three rounds. With 1.6 they finish two per round.
At half the speed no round fell back, but only one audit ended in four rounds. At a third, one round of four fell back. The fixed window supported a third.

## The default in the end

Growing the window met the goal as it was worded, in rounds, and made the product worse: the rounds were four times as long, and they waited for replays.
So a pool of several committees now gets the longest shard whose sample fits the window at `sequence_replay_us`. `benchmarks.pace` with 500 workers, one run each:

| Validators | Shard | Round | First vested pay |
|---|---|---|---|
| 12 | 1,298 -> 304 | 1,790 -> 486 s | 60 -> 16 min |
| 40 | 1,298 -> 274 | 1,979 -> 488 s | 66 -> 16 min |

No round fell back, and 400 validators keep the whole shard. By the table of losses above, under a quarter of the shard needs about twice the rounds, which now take about half of the time in all.
That is an estimate; these shards were not trained. **So the goal in rounds is missed for 12 to 40 validators, by choice.**
One committee keeps the long shard, since `init` cannot know whether it will have over 12 workers. If it does, its rounds grow, and `init` says so.

## Options and wrong guesses

**Sizing every pool for its sample** was the first version. It gave the default pool of three validators the minimum of 16 sequences,
although such a pool draws no sample with up to 12 workers. It is now sized for those. With more workers, validators as fast as
`init`'s machine still need about the time that there is, and slower ones cause fallbacks, which cost time but no right answer.

**One audit instead of two** would double the shard of a large pool, and also the wait for vested pay.

**`validator_percent`** was fitted to `full_reward_worker_count`, which is 133 for 400 validators and gave them 69%. Counting the new replays would have
raised that further, although they do a twentieth of the work of 20,000 workers. A pool of several committees now assumes 50 workers per validator. One fixed
share cannot suit both sizes: with few workers, its validators earn less per token than the workers do.

**`evaluation_budget`** was raised until every worker could be screened. It now limits only newcomers, so `init` and the upgrade leave it.

## Reserving before the download

A worker waited for the round's mean before it asked for its result, so a slow download could outlast the next cutoff. Asking for both at once
would double the storage nodes' connections. The worker now opens a second one only when a body has been arriving for a fifth of the cutoff.

## Rules in version 5

A window closes early once every key with a slot has committed, or every commitment is revealed. Its deadline in the header is then that time, and `verify`
checks that nobody was missing. The reveal deadline stays where it was published if only the commits close early.

| A window does not close early | So that |
|---|---|
| Before the cutoff, or `early_close_ms` (20 s) after the opening; 0 turns it off | Newcomers can reserve. A later one joins the next round. |
| In a round with a sample, before the announced replays can be finished, or while over a third of their auditors owe a report | The round does not fall back. |
| After its send-by time | Storage confirms that deadline as usual. |

A replay takes `sequence_replay_us` per sequence. If a round is not covered, and its announced replays would outlast the commit window, the cutoff moves
both deadlines to their end, with the cause `replays`. Without that parameter, `evaluation_time_ms` gives the estimate, and no deadline moves.

For up to 7 validators, `init` shortens the commit window to eight times a shard's work, at least 60 s, and the reveal window to an upload at 2 Mbit/s, at least 30 s.
It lengthens any reveal window to an upload at 10 Mbit/s.

`init` sizes a shard so that one core of its machine trains and declares it in 60% of the commit window. Validators must replay their share of the
sample in that window: 1 shard each for 400 validators, 9 for 12, and 30 for 3 with over 12 workers. So you choose what gives way:

| `init` | If the sample does not fit |
|---|---|
| by default | The shard is shortened, for validators with `sequence_replay_us`: 1.6 times the gradient time of `init`'s machine. Raise it for slower ones. Up to 7 validators keep the long shard, and their commit window grows with over 12 workers. See the round lengths. |
| `--set commit_window_ms=N` | The shard is shortened, for validators with `evaluation_time_ms`. Up to 7 validators are sized for 12 workers, or for `--set max_workers=N`. |

`init` sets `full_reward_worker_count` from the
validators, 12 for three. It fits `validator_percent` to the validators' share of the work with that many workers; above 7 validators, with 50
workers each; or with your `max_workers`.
