# Open training zeroes honest updates after an addition in another script (open)

- **Found by:** a study with 20 honest keys, and then a comparison of the rules with release 0.4.0.
- **How it showed:** In the two rounds after 90% of the text became Russian, 39 of 40 updates were `harmful`, and one `not_from_shard`. With 28%, 4 of 20 were `not_from_shard` in the first round.
- **Cause:** The divergence limit follows the moving average at the opening, which predates the addition. Replayed training only defers such pay; open training has no deferral.
- **A regression in part:** In 0.4.0 (scoring revision 2), the round's own reference updates raised the limit. Given reference updates and an update with the same divergence,
  it paid 5 to 8 times the average and zeroed 10 times. Version 5 zeroes 5 times. The study itself was not run on 0.4.0, so the share that it would have paid is unknown.
  Both versions zero an update without excess while the shard test is on.
- **Possible fix:** The round's reference updates already set `excess_limits`, and earlier leaves are scored again when they arrive. They could raise the divergence limit in the same way.
- **Test:** `test_open_training_pays_updates_that_diverge_as_much_as_the_reference_update` in `tests/protocol/test_reference_limits.py`, an expected failure.
