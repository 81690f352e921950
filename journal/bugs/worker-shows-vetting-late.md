# A worker showed its key as vetted one round late

- **Found by:** a tester who did not write the code, in every run of a fleet.
- **How it showed:** `hearthline_worker_vetted` was 0 for one round after the key's account said true.
- **Cause:** The worker took the flag only from its next result's standing.
- **Fix:** It remembers the rounds in which it committed a full shard, and a passed audit of one sets the flag. Reading the account would make each newly vetted worker wait for a coordinator.
  After a restart or `vet-workers`, the flag can still lag one round.
- **Test:** `test_passed_audit_of_a_full_shard_vets_the_key_at_once` in `tests/worker/test_earnings.py`.
