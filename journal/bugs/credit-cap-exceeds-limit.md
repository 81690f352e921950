# The cap on credit exceeded 3 times the reference's

- **Found by:** a tester who did not write the code.
- **How it showed:** Near a plateau the ratio was 5.6.
- **Cause:** The cap was a multiple of gain plus margin.
- **Fix:** In version 4 it is a multiple of `reference_credit`.
- **Cost:** The best updates near a plateau earn less.
- **Test:**
  `tests/protocol/test_scoring.py::test_cap_on_credit_is_three_times_that_of_the_reference_also_near_a_plateau`
