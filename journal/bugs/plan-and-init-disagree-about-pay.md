# `plan` and `init` disagreed about pay, and `init` hid the validators' share

- **Found by:** a tester who did not write the code.
- **How it showed:** For three validators, `init` silently set `validator_percent` to 67. `plan` printed 62 for 12 workers, and 28 for 50.
- **Cause:** Each had its own sequence of fits. `plan` fitted the share to `--workers`, and omitted a small pool's replays.
- **Fix:** Both call `fit_pay_defaults`, and `init` prints both shares.
- **Cost:** None. The values that `init` sets are unchanged.
- **Test:** `tests/operations/test_plan.py::test_plan_states_the_pay_that_init_sets_and_prints`
