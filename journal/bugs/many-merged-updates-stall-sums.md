# In a small pool, one late sum splits into thousands, which block the validators

- **Found by:** a tester who did not write the code, with keys that really train. Earlier load tests sent noise, which is never summed.
- **How it showed:** With three validators and 18,000 merged updates, a round had about 2,690 sums, and was final 84-106 s after its deadline.
- **Cause:** A split marks the sum's assignees as unreliable. Once all validators were, each new split was split again without a timeout. And a validator added up all its held inputs for each new one.
- **Fix:** A sum is split before its timeout only if some validator has not failed. The validator keeps a running total.
- **Test:** `tests/protocol/test_range_merge.py::test_sum_is_not_split_before_its_timeout_when_every_validator_has_missed_one`.
