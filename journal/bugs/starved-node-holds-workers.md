# Workers waited for the mean at a starved node, long after finality

- **Found by:** a large run with a lost site.
- **How it showed:** 61 workers of one node waited 16-28 s after finality, and none moved. After a backup's restore, a tester saw a committed worker wait likewise until the pool resumed.
- **Cause:** By reading, for the large run: a node that has the mean but cannot start to send it answers 204 in time, which its workers take for "not yet". The same answer came for a round that a restore had lost.
- **Fix:** A poll that begins after finality, and cannot start in its whole wait, gets `overloaded`, so the worker moves. A lost round gets `not_found`.
- **Tests:** `tests/storage/test_means.py`. The large run was not repeated.
