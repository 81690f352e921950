# A restarted worker recorded a false reason for a round that a restore lost

- **Found by:** a tester who did not write the code.
- **How it showed:** `outcomes.jsonl` had `wrong_round` or `commit_late` instead of `round_abandoned`.
- **Cause:** The worker repeats its commit after a restart, and reported the refusal before it checked whether the round exists.
- **Fix:** A refusal is the reason only if the round has a header.
- **Cost:** None.
- **Test:** `tests/worker/test_explanations.py::test_refusal_is_the_reason_only_if_no_restore_skipped_the_round`
