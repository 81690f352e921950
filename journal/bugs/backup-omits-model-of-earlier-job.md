# A backup omitted the result of every earlier job

**Found by** [an independent check](../records-check.md), which restored a backup of job 2 after the loss of all storage. `export --job 1` then found no model.

**Cause.** A backup had the models that the next round and pending audits start from. With one job, those include its result.

**Fix.** It also has the last model of each ended job, or warns.

**Test.** The end of `tests/system/test_jobs.py`.
