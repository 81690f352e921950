# Open training pays a copy while the shard test is off

- **Found by:** a comparison with version 4's rules, and then simulated. It is open.
- **How it shows:** With a reference excess of 0, a copy without any excess is paid, although the round's reference update has a typical one.
- **Cause:** Limits come from the moving average at the opening. Version 4's baseline could also [set one from the round's own reference updates](../open-screening.md#copies).
- **Why it is open:** Open training has no audit to defer the pay to. Paying nothing while the test is off would zero all honest updates, and a limit from the round's own
  updates makes every score wait for theirs, which is the mechanism that version 5 removed.
- **Test:** `test_open_training_pays_no_copy_that_the_reference_update_distinguishes` in `tests/protocol/test_open_pay_bugs.py`, an expected failure.
