# A read error ended a single coordinator

- **Found by:** the random fault runs, seed 101000.
- **How it showed:** On a failing disk it exited with the traceback of "database disk image is malformed".
- **Cause:** SQLite reports EIO on a read as corruption, which is no `OperationalError`.
- **Fix:** Every database error makes the log unavailable, and is logged once.
- **Cost:** A log that is really corrupt is retried instead of ending the process.
- **Test:** `tests/faults/test_read_errors.py`
