# With one of three validators down, another's negative divergence becomes every score

- **Found by:** a tester who did not write the code.
- **How it showed:** All 48 recorded divergences were -2^53, and `max_divergence` halved in every round. Honest updates were deferred afterwards.
- **Cause:** The lower median of two reports is their minimum, and the reference followed it.
- **Fix:** A divergence below zero by more than the tolerance counts as the ceiling. Since a reported 0 would act alike, the reference follows only a divergence that most of the update's scorers share.
- **Not built:** Refusing the report. Two validators would then have no quorum, and the round would wait.
- **Test:** `test_reference_follows_only_a_divergence_of_most_scorers` and `test_impossible_divergence_is_not_the_lower_median_of_two` in `tests/protocol/test_scoring.py`.
