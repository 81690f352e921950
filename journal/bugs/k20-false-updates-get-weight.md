# K20: false updates get weight in a large pool (open)

- **Found by:** a review of the code and the journal.
- **How it showed:** Backdoors, mild poison, near-copies and noise with false gains are merged, and get
  pending pay. With the evidence of 250 workers per validator, 15 of 60 such noise updates did.
- **Cause:** Held-out loss cannot see them, and neither replays nor row checks cover every update.
- **Fix:** None yet, except in small pools (`k20-small-pool-merges-false-update.md`).
- **Test:** Expected to fail: `tests/protocol/test_open_pay_bugs.py::test_large_pool_merges_no_false_update`.
  Expected to fail:
  `tests/bench/test_open_scoring_bugs.py::test_noise_with_false_gains_earns_nothing_in_a_full_pool`
