# A storage node ignored SIGTERM, and served a frozen status

- **Found by:** a tester who did not write the code.
- **How it showed:** In a random fault run's rolling restart, a node stayed up for six minutes. Its five workers missed all 13 later rounds.
- **Cause:** On Python 3.11, `asyncio.wait_for` drops a cancellation that arrives together with the result. The probe of the network therefore outlived the other loops, and the HTTP server with it.
- **Fix:** All ten uses are now `asyncio.timeout`, and ruff bans the call in the source. A worker still stays with a home that answers every poll with an old status.
- **Test:** `tests/storage/test_probe_cancellation.py`.
