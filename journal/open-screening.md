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

## Rules in version 5

**Under open training** a failed test is a zero, so every update is screened, and a leaf's weights wait for two checks:

- A scorer whose divergence is more than the tolerance from the median gets a vote, whose result counts. The losers can demand no further vote in the round.
- A row is false if every scorer's own check failed, or if most scorers fail a repeated check and none passes it within its grace period. Penalized scorers do not count.

While the shard test is off, the round's own reference updates set it (`excess_limits` in the header). If their excess is too close to chance for that,
an update with under half of it is paid but not merged (`low_excess`). Without such an update, or if it has no excess, nothing distinguishes a copy.

Honest updates fail tests too. After 90% of the text became Russian, all 20 were zeroed for two rounds (a known issue), and 1-4% by `excess_limits` in the third.
