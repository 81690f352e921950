# `verify` failed an abandoned round with equal updates

**Found by** a tester who did not write the code. It reported that the wrong one of two equal updates had kept
its weight.

**Cause.** Abandonment sets all weights to 0 but keeps the list of duplicates.

**Fix.** The rule for equal updates does not apply to an abandoned round. The record stays as it is, so stored
rounds pass too.

**Cost.** None.

**Test.** `test_abandoned_round_with_equal_updates_verifies` in `tests/operations/test_forged_records.py`.
