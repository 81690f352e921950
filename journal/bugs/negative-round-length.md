# Shorter windows gave a negative round length

- **Found by:** `pool forecast`, after lowering the windows of a pool whose rounds closed early.
- **How it showed:** "-62.5 s per round". `worker --check` divides the pay per hour by the same figure.
- **Cause:** A round that closed early has a negative overhead over its own windows, which was added to the current ones.
- **Fix:** Such a round keeps its length, unless the current windows end sooner.
- **Test:** `tests/coordinator/test_forecast.py::test_round_that_closed_early_keeps_its_length_unless_the_windows_end_sooner`.
