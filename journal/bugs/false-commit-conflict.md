# A storage node reported a conflict that the log did not have

- **Found by:** a tester, as a lead: a retry of a key's winning commit got `commit_conflict`.
- **Cause:** A node stores one file of declarations per key and round, and refused a second one with that final code. The first commit may never have been logged, or may have lost at another node. Only the first case was reproduced.
- **Fix:** The node answers `unavailable`, so the client tries another one, or learns the outcome from the log.
- **Cost:** With one storage node, such a client retries until the deadline.
- **Test:** `tests/storage/test_commit_conflicts.py`
