# `plan` did not state its error

- **Found by:** a review of the journal.
- **How it showed:** Its figures looked exact, but missed measured runs by a third.
- **Cause:** Its rates are fitted to a few runs ([accuracy](../hardware-plan.md#accuracy)).
- **Fix:** The output and the manual give the errors of the one run after the last fit, -30% to +26%. Earlier runs
  missed by more, but the rates were then fitted to them. The estimates themselves are no better.
- **Cost:** None.
- **Test:** `tests/operations/test_plan.py::test_plan_states_its_measured_error`
