# When failed audits limit suspect claims

## The problem

With [one rate](one-rate.md), 100 free noise keys [hold 93% of a full round's pay until they are audited](bugs/flood-delays-honest-pay.md), so a flood's share needs a limit.
But honest updates fail tests too: in the [studies](../docs/scoring.md#measured-results), 80% and 94% did in a pool's first rounds.
A round's cost is bounded, and vested pay is final. So whatever a limit gives to the other keys is lost to honest suspect claims, and no later audit can restore it.

## Options

The state machine ran with 8 validators, 6 audits a round, 8 vetted keys, and 52 honest newcomers that fail a test. Cheaters submit in round 1.
Each cell is a newcomer's mean pay after all audits.

| Cheaters | Newcomers' rounds | Due | 25% after one failure | Lower all claims to 5% after four | **25% after a random sample** |
|---|---|---|---|---|---|
| 6 | 1 | 15,000 | 14,999 | 4,153 | 14,999 |
| 60 | 1 | 15,000 | 14,999 | 2,691 | 14,999 |
| 1 | 1-4 | 60,000 | 50,705 | 59,999 | 59,999 |
| 6 | 1-4 | 60,000 | 50,705 | 28,513 | 59,999 |
| 60 | 1-4 | 60,000 | 49,702 | 53,504 | 59,999 |
| 20 | 4 | 15,000 | 6,923 | 4,153 | 15,000 |
| 60 | 4 | 15,000 | 6,923 | 4,153 | 6,923 |

The second rule was built to end the delay, and did: beside 100 noise keys, the first refund came in round 7 instead of 174. Its test had three cheaters, one fewer than the trigger.
A tester [tried six](bugs/few-cheaters-cut-honest-claims.md), and it was removed. I expected the first rule only to delay pay, but the comparison showed that it loses some too.

Rejected:

| Option | Problem |
|---|---|
| Suspect claims always share 5% | A launch without any attacker paid 569 for a failed test, and 40,714 for another update. |
| Lower claims to a confidence bound on their pass rate | Eight failures bound it only to 30%, which leaves 100 noise keys 79% of their round. A wrong bound still destroys awarded pay. |
| Award the others in full, and take it back if suspect claims pass | What has vested cannot be taken back. |
| Pay proven claims from later rounds | That is version 5: the round's work costs more than `round_reward`. |

## The rule

- No award is lowered for another key's audit.
- Until a flood is known, the unaudited suspect claims of diluted rounds are shuffled with the round's public seed. Four go first, but at most half of the round's audits.
- A failed or expired suspect key scores 1, and a passed one -2. After each round the score is kept between 0 and 8. It is 0 while at most 32 such keys remain.
- From 4, later rounds have a `max_suspect_percent` of 25, or 1 once the open periods' suspect awards reach four `round_reward`. Passed audits end that.
- An attacker can buy passes. So after any failure, four `round_reward` set the limit to 25 even without that score, and eight set it to 1.

## What it costs

- A large flood's first rounds are refunded only as its keys are audited, and [newcomers who arrive meanwhile earn less](bugs/flood-lowers-failed-tests.md).
- A pool with under eight audits a round needs more than one round to see a flood.
- Small floods can take four audits a round, in a pool with more work than its reward covers.
- A flood that passes hide can hold eight round rewards instead of four.

## Checks

Sixty random scenarios had 4-70 newcomers and 1-150 cheaters. The table counts those in which an honest key got less than without cheaters.

| Rule | By over 1% | Worst key |
|---|---|---|
| 25% after one failure | 5 | 36% of its due |
| 25% after a random sample | 3 | 92% |

The new rule was worse in three, by 0.2%, 0.5% and 3.5%. The last had 150 cheaters, and lowered the vetted keys' pay; I did not trace why.
