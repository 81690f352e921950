# Text that a job held out under `reuse_held_out` counts as fresh once the setting is off

- **Found by:** a tester who did not write the code.
- **How it showed:** After `reuse_held_out=false training.mode=open`, 73 of job 2's next 144 held-out sequences had been served in job 1, and `verify` passed.
- **Cause:** With the setting, another job's disclosed text may be held out again, but the new segment's batches started as unused.
- **Fix:** Such a segment is logged with all its batches used. Only `reuse_held_out` draws them, and the records list them as reused.
- **Cost:** A segment that shares only a part of its held-out text loses the freshness of the rest.
- **Test:** `tests/operations/test_jobs.py::test_pool_without_held_out_data_needs_new_data_or_reuse`.
