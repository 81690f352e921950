# A killed worker's temporary submission was never deleted

- **Found by:** a tester who did not write the code.
- **How it showed:** After SIGKILL during the save, a file of the update's size remained through restarts.
- **Cause:** Only the writing process removed it.
- **Fix:** `join_pool` deletes such files once it holds the lock.
- **Cost:** None.
- **Test:** `tests/operations/test_worker_files.py`
