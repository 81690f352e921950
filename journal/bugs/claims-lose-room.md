# Honest claims were cut off by the total budget, or evicted by a flood

- **Found by:** the [independent check of certification](../certification-check.md), before the release.
- **How it showed:** A pool trained until `total_budget` was spent, and its remaining claims were then released as 0: in a simulation with two
  deferred rounds, 2.48 of 4.22 million earned units vested. Separately, copies that failed a test evicted honest newcomers' older, untested claims.
- **Cause:** Claims are not spent, so neither the stopping rule nor a round's budget saw them. Beyond 50,000 claims, the oldest went first.
- **Fix:** The budget keeps room for every claim except the suspect ones of unproven keys, which cost nothing and could stop training. Those are also evicted first.
- **What remains:** If the last round has more work than its reward covers, its pending pay and its own claims can together exceed the rest of the budget
  (an expected failure in `tests/protocol/test_open_pay_bugs.py`).
  Letting vetted keys' claims share the budget with pending pay fixed that case, but Sybils that had passed one audit then cut honest pay by a third.
  A released suspect claim can also take room that was kept for another.
- **Tests:** `test_total_budget_keeps_room_for_honest_claims` and `test_flood_of_failed_tests_evicts_no_untested_claim` in `tests/protocol/test_deferred_pay.py`.
