# A lost model or a crashed coordinator prevented a backup

**Found by** a tester who did not write the code. `pool backup` exited with 4 and saved nothing while the pool
kept paying.

**Cause.** Any failed download removed the whole backup, although only the ledger cannot be recomputed. The
database came from one coordinator, without failover.

**Fix.** The backup is kept, and names the rounds whose starting model is missing. Without the latest model it
still exits with 1, so that a script keeps older backups; a first version did that for every model. The copy
of the database fails over.

**Cost.** None.

**Test.** The first two tests in `tests/operations/test_backup_faults.py`.
