# Rounds that were scored on a small segment zeroed honest updates

Version 5 has replaced these limits by [deferred pay](../deferred-pay.md), and their tests have moved. The rest of this file describes version 4.

- **Found by:** a tester who did not write the code, as a regression of [drawing from all segments](added-data-stalls-training.md).
- **How it showed:** After 500 Cyrillic documents (8%) were added to a pool with one validator, 16 of 1,080 honest updates earned
  zero in four runs. Without the addition, 0 of 250 did. The machine was loaded, so most shards in the runs below were partial.
- **Causes:** A shard has few rows of a small segment, and an update's effect on that script depends on those rows.
  - On a slice of it, one round's honest divergences ranged from 0.016 to 1.3 nats, against 0.021 to 0.039 on the earlier text. Some
    were `harmful`. The reference then rose, and with it the limit of the next rounds, up to fourfold.
  - With two score batches, one such batch is half of the gradient. Gains ranged from -0.015 to 1.3 nats: `no_gain` at one end, and
    `not_from_shard` at the other, since the excess subtracts the gain.
- **Fix:** `sort_round_batches` permutes a round's batches, so a restore's bounds still hold. Segments under 33% of the training
  sequences come last among the score batches. In a round of up to three batches, they supply the step batch instead, if that leaves
  half of the step batches to large segments.

  | Added documents | Rule | Honest zeros | Rounds with step 0 |
  |---|---|---|---|
  | 500 | Before | 16 of 1,080 | 19 of 216 |
  | 500 | Only the slice | 9 of 500 | 11 of 100 |
  | 500 | The fix | 0 of 750 | 7 of 150 |
  | 1,050 | The fix | 1 of 200 | 1 of 40 |
  | 2,200 | The fix, which changes only the slice here | 3 of 350 | 5 of 70 |

- **Failed attempts and wrong guesses:**
  - The slice was taken for the only cause. Studies with whole shards hid the second one; small partial shards showed it.
  - A threshold of 25% left a segment of 28% with 0.4% of `harmful` updates in a study, as many as at 8%.
  - Not built: paying any divergence in such rounds would give strong poison pending pay, and slices of the largest segment would
    come only from a rare script that was added beside many smaller segments.
- **Cost:** As in release 0.3.0, the slice does not see poison on a small segment, and with two score batches neither does the gain.
  The step search does. A study measured the same updates on both slices, with 8% Cyrillic and without row checks. Before the fix,
  8% of the rounds had the second slice. No replay rule changed.

  | Accepted; weight above 1 | Attempts | Slice of the large segment | Of the small segment |
  |---|---|---|---|
  | Honest | 204 | 204; 204 | 195; 170 |
  | `noise`, `sign-flip`, `shuffled-tokens` | 72 | 0; 0 | 0; 0 |
  | `clone` | 24 | 6; 6 | 6; 5 |
  | `cancelling-poison` | 24 | 0; 0 | 3; 0 |
  | `buried-poison` | 24 | 2; 1 | 16; 9 |
  | `faint-poison` | 24 | 17; 13 | 20; 13 |
  | `atypical-sequence-poison` | 24 | 15; 9 | 1; 0 |
  | `rare-sequence-poison`, `rare-token-poison` | 48 | 34; 34 | 8; 0 |

- **Still open:** With a larger addition, a few honest updates still earn zero (the first table), also on slices of the earlier text.
  One had 3.7 times the reference updates' median divergence, which a higher limit could not tell from poison. With 90% Cyrillic, a study had 8 `harmful` and 7 `no_gain`
  of 420, and slices of either segment gave 1-2% `harmful`. If all segments are small, the order is random as before.
- **Tests:** `tests/protocol/test_batch_usage.py`. The expected failure was removed in 4d4390f, since a failed test now only defers pay:
  `tests/bench/test_mixed_scripts.py::test_honest_updates_are_paid_after_text_in_another_script_is_added`
- **Limit:** A tester showed that two small segments can be due in one round, so that one supplies a score batch. None of 150 honest updates earned zero then.
