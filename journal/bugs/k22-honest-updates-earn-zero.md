# K22: honest updates earned zero on mixed scripts

Version 5 has replaced these limits by [deferred pay](../deferred-pay.md), and their tests have moved. The rest of this file describes version 4.

- **Found by:** a review of the code and the journal.
- **How it showed:** 0.5-2% of honest updates earned zero on three languages. Directly after 3% of Thai rows
  were added, 13 of 24 were `not_from_shard`, and in round 13 of another pool 22 of 24.
- **Causes:**
  1. The excess subtracts an unclipped mean from a clipped one. A row in a new script gains several nats. An update that
     trained on one to four such rows raised its held-out gain from 0.25 to 0.40, while the clipping removed them from its own
     mean, which stayed at 0.48. The updates that had learned the new text were the ones that failed.
  2. Late in training, `max_divergence` falls to 0.01-0.09 nats, where a slice of 42 tokens varies by more than a factor of four.
     The limit for weight had a margin of 0.05 nats, but that for pay had none.
- **Fix:** In version 4, such updates keep their credit, with weight 1. For the first cause, the gain on the shard's own
  rows can replace the excess, but only after an addition of data or if the reference updates show the problem. Workers control neither.
  For the second, pay has the margin too, below the reports' ceiling. No update gets more than weight 1 that did not before.

## Results

Calibration used fortunes in three languages, manual pages in three, and novels and Python with substituted alphabets. These seeds are new:

| Study | Honest full shards paid |
|---|---|
| Three languages, 24 keys x 40 rounds, seeds 801-803 | 960, 960 and 960 of 960 |
| The same with previews, rank 512 and shards of 32, 16 keys x 20 rounds, seeds 801, 804 and 805 | 320, 320 and 320 of 320 |
| Two rounds after each of nine additions of 1-50%, seed 811, with 20 draws of the references | 99.7%; 83.1% under the earlier rules |

The three languages were rebuilt, and are milder than in the earlier studies: under the earlier rules, calibration seeds paid
98.4-100%. Seeds 801-803 ran before the last trigger below was added, which can only pay more.
**The rules are still statistical.** The worst round of seed 811 lost 5%, and 2 of 360 partial shards earned zero.

## Failed attempts and wrong guesses

- A trigger at two standard errors above the limit gave 26% of one seed's clones pending pay, instead of none. 125% of the limit does not.
- Without the trigger on added data, all references can miss a rare script: 99.2% instead of 99.9% on one calibration run.
- With previews, seed 803 zeroed 2 of 160: the references' excesses were 0.14, 0.33 and 0.34. So a reference under half of
  their median is a trigger too, and that seed no longer counts as new.
- The largest reference divergence instead of the median paid at most 0.2% more honest updates, and up to 10% more buried poison.
- Not built: no clipping, since a forger can then put its whole excess into a few rows; and an appeal by replay, since a large pool
  replays 1-2% of a round's updates, and up to nine tenths would appeal.

## Cost

[A later fix](paid-limits-admit-copies.md) removed the weight and the sampled vesting of these updates. Until then:

More false updates get a pending reward with weight 1, which their audit forfeits. In calibration runs, before and after:

| Rounds | Behavior | Accepted |
|---|---|---|
| The first two to four after an addition | `clone` | 0-16%; 4-36%. It stayed at 44% where the shard test was off. |
| The same | `coalition-mean`, `replay-disguised`, `cancelling-poison` | 0, 0-2%, 0-3%; 20%, 0-3%, 0-8% |
| Three languages | `buried-poison` | 0-20%; up to 38% |

Nothing changed on text in one script, with shards of 8 to 64. If every honest update of a round has weight 1, these have the same weight.

**Tests:** `tests/bench/test_mixed_scripts.py::test_honest_updates_are_paid_after_text_in_another_script_is_added`,
`tests/protocol/test_deferred_pay.py::test_honest_updates_vest_in_full_whether_deferred_or_pending`
