# Contested screening under open training

## The problem

Open training has no replays, so a failed screening test takes pay and weight for good. Four of seven scorers set a median divergence, and two
accusers made a row false: 15% colluders [zeroed up to 6 of 200 honest updates](bugs/colluders-zero-open-updates.md). Neither value can cost stake, and
a divergence cannot even cost pay, because [crafted updates make honest validators differ](unstable-values.md).

## Divergences

The shares are calculated for committees of seven with 15% colluders. Only the last option was built.

| Option | Result |
|---|---|
| Zero only if every scorer says so | One colluder lets an ally pass, in 68% of the committees. |
| A vote of 41 for every dissent | 28 more evaluations per update, against 7. Version 4's reviews added 5 s to a round. |
| Backups until the median leads by 5 | 28% of the leaves need them, and colluders win one leaf in 6,000: 8% of the full-size rounds. |
| Ignore the reports of a scorer that has lost a vote | Crafted updates remove honest validators with other kernels. If those are 30%, colluders decide 0.8% of the committees. |
| **A scorer that has lost a vote demands no more, but counts in the median** | One vote per colluder, and one per update of a captured committee. Crafted updates can at worst restore the plain median. |

## Row checks

A vote of 41 per accusation would cost each of 400 validators 100 row checks if 5% of 20,000 workers forge rows, which is free. So the scorers still repeat the check, but

- also if most of them accuse, since colluders can be that majority;
- the others keep a grace period after a majority has confirmed, since colluders can answer at once;
- one contradicting answer blocks the verdict until a dispute has penalized a party; and
- the next accuser's check is repeated if the first is not confirmed, so a false accusation shields no ally.

## What it costs

Simulated seconds from the deadline to finality (`benchmarks.simulate_rounds --mode open`, seeds 0 and 1). A twentieth of the workers forges rows. The colluders lie only after the deadline, which
is worse than lying always: then they have lost their votes in the earlier waves, and add at most 0.03 s to the larger pool.

| Validators, workers | Colluders | Before | After |
|---|---|---|---|
| 40, 2,000 | None | 6.2, 6.7 | 6.7, 7.0 |
| | False divergences | 6.3, 6.6 | 6.8, 7.0 |
| | False accusations | 8.8, 9.0 | 7.9, 8.5 |
| 400, 60 | None | 2.8, 2.8 | 2.8, 2.8 |
| | False divergences | 3.0, 3.1 | 3.1, 3.4 |
| | False accusations | 3.4, 4.5 | 5.7, 5.7 |

False accusers thus still add over 1 s under open training, for their round's pay. In the small round, about 50 disputes of 41 voters each check six rows.
Not waiting for the disputes of refuted checks would avoid that in half of the rounds (calculated), but four colluders could then hide an ally's false row. Replayed training waits for none of this.

## Copies

Version 4's duplicate rule took only the weight of an exact copy, never its pay, and rescaling evaded it. Its baseline did take pay: while the
reference's excess was too low for the shard test, the round's own reference updates could set a limit. Removing it was a regression, and
[that part is back](bugs/open-training-pays-copies.md).

## When the text changes

After an addition in another script, [every honest update was zeroed](bugs/open-training-zeroes-new-script.md). With 90% Russian text and a limit of 0.42 nats, the first round had:

| Update | Divergence | Gain |
|---|---|---|
| Honest | 1.6-4.3 | 1.6-2.1 |
| `buried-poison` | 2.1, 3.6 | 1.4, 1.1 |
| `cancelling-poison` | 8.4, 8.7 | 0.5, 0.9 |

Only the last option was built; the others' results follow from these values.

| Option | Result |
|---|---|
| Version 4's raised limit, at most twice the old one | Every honest update is still zeroed. |
| Four times the reference updates' divergence, for pay and weight | Both poisons are merged. |
| Switch the shard test off, as replayed training does | Noise, which gained 0.33, is merged. |
| **That limit only for pay, and lower with the square of a lower gain** | Nothing that failed a test is merged, except reference updates. Only the buried poison is paid. |

Divergences were reported up to twice the limit, so the references could not show their value. While the shard test is off, or data is unmeasured, that ceiling is now 64 times the limit. The moving average still counts at most twice.

I first raised the ceiling only in the round after the addition. With 28%, divergences jumped in the second round, and 9 of 20 honest updates were zeroed at the ceiling. In another trial, three references with a small spread set a
shard test that zeroed 7 of 20, so that test now assumes at least the moving average's spread.

Rounds 4-8 after an addition in round 4, on seeds that I did not tune on: the tiny model, shards of 16, four gradient batches, 20 honest keys with three references, and two keys per attack and round.
The runs are the dictionary with 90% and 28% Russian (seeds 6301, 6302), and the headers with 90% (6303). `benchmarks.scoring_study --mode open` runs such a study.

| Of 300 honest updates, or 30 attacks | Paid before | Paid now | Merged before | Merged now |
|---|---|---|---|---|
| Honest | 240 | 294 | 205 | 215 |
| `noise` | 2 | 2 | 0 | 2 |
| `sign-flip` and `shuffled-tokens`, of 60 | 0 | 1 | 0 | 0 |
| `cancelling-poison` | 4 | 0 | 1 | 0 |
| `buried-poison` | 6 | 9 | 5 | 5 |
| `faint-poison` | 17 | 17 | 14 | 10 |
| `atypical-sequence-poison` | 25 | 21 | 19 | 14 |
| `clone`, of which half are originals | 18 | 28 | 11 | 14 |

Honest zeros as `harmful` fell from 55 to 3, all in rounds 7 and 8; the other three are `not_from_shard` with 28%. The rules for weight are the same, so those columns differ because the model learns the script a round earlier.
The price is pay for copies and for buried poison in the round after the addition.

## Rules in version 5

**Under open training** a failed test is a zero, so every update is screened, and a leaf's weights wait for two checks:

- A scorer whose divergence is more than the tolerance from the median gets a vote, whose result counts. The losers can demand no further vote in the round.
- A row is false if every scorer's own check failed, or if most scorers fail a repeated check and none passes it within its grace period. Penalized scorers do not count.

While the shard test is off, the round's own reference updates set it (`reference_limits` in the header). If their excess is too close to chance for that,
an update with under half of it is paid but not merged (`low_excess`). Without such an update, or if it has no excess, nothing distinguishes a copy.

In the round after `add-data`, and if the reference updates' median divergence exceeds half of the limit, they also set `pay_limits`. An update that is `harmful` or fails the shard test is then paid if it has a gain, and

- its divergence is at most `max_divergence_percent` of that median, times the square of its share of their gain, if that is below 1;
- its gain on its own rows is at least half of their least; and
- it passes their shard test, if they set one.

It is merged only if it is a reference worker's. Otherwise the reason is `high_divergence` or `low_excess`.
