# Colluders postponed "overdue"

- **Found by:** a review of the code.
- **How it showed:** In the simulator, one report every 20 s kept a stuck round from being abandoned.
- **Cause:** Every answer restarted the timeout.
- **Fix:** From version 4, progress postpones it by at most ten timeouts.
- **Other attempts:** Counting only locked leaves was rejected: colluders can complete those one at a time.
- **Cost:** A healthy round that is eleven times slower than its parameters promise raises an alert.
- **Test:** `tests/protocol/test_abandonment.py::test_rationed_answers_do_not_postpone_the_abandonment_indefinitely`
