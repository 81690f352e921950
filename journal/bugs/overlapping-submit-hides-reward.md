# Overlapping submissions recorded a paid round as zero

- **Found by:** a tester who did not write the code.
- **How it showed:** `outcomes.jsonl` had only `commit_conflict`.
- **Cause:** The second call passed the check for a pending submission while the first built its file.
- **Fix:** The check is repeated before saving.
- **Cost:** None.
- **Test:** `tests/worker/test_submissions.py::test_concurrent_call_does_not_replace_the_saved_submission`
