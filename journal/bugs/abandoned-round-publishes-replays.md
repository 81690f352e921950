# An abandoned round published the replays of audits that continued

- **Found by:** a tester who read the code, and then simulated.
- **How it showed:** The record of an abandoned round had no audit results, but kept their signed replays. An audit that began earlier continues with the same `state_seed`, so its auditors could copy them.
- **Cause:** Abandonment removed the outcomes, but not their evidence.
- **Fix:** The record omits the audits' replays, including those of penalized validators.
- **Test:** `tests/operations/test_forged_audits.py::test_abandoned_round_publishes_no_replay_of_an_audit_that_continues`.
