# `start-job` accepted a `round_reward` above `total_budget`

- **Found by:** a tester who did not write the code.
- **How it showed:** With `total_budget=1000000`, `pool start-job --set round_reward=100000000` succeeded, although `pool set` refuses that value.
- **Cause:** `start-job` had its own copy of one of the checks of `pool set`. `pool upgrade --set` ran none before the upgrade, which cannot be undone.
- **Fix:** Both call `check_new_parameters` before they change anything. `start-job` repeats it with the parameters that its entry replaces.
- **Tests:** `test_round_reward_above_total_budget_starts_no_job` in `tests/operations/test_jobs.py`, and `test_refused_assignment_leaves_the_pool_at_its_version` in `tests/operations/test_restore_sequences.py`.
