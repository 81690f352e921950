# A lost model causes empty rounds without an alert (open)

- **Found by:** a tester who did not write the code.
- **How it showed:** With every copy of the latest model deleted, eight of eight rounds were final without
  commits, and `status` had no warning.
- **Cause:** No worker can start, and `status` names `rebuild` only for an overdue round.
- **Fix:** Not attempted yet.
- **Test:** Expected to fail: `tests/operations/test_lost_model.py`
