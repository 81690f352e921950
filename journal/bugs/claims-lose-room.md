# Honest claims were cut off by the total budget, or evicted by a flood

- **Found by:** the [independent check of certification](../certification-check.md), before the release.
- **How it showed:** A pool trained until `total_budget` was spent, and its remaining claims were then released as 0: in a simulation with two
  deferred rounds, 2.48 of 4.22 million earned units vested. Separately, copies that failed a test evicted honest newcomers' older, untested claims.
- **Cause:** Claims are not spent, so neither the stopping rule nor a round's budget saw them. Beyond 50,000 claims, the oldest went first.
- **Fix:** The budget keeps room for every claim except the suspect ones of unproven keys without pending pay, which cost nothing and could stop training. Those are also evicted first.
- **The last round:** If it had more work than its reward covers, its pending pay and its own claims together exceeded the rest of the budget, and 8% of its pay was lost.
  The opening now records that rest, and all rewards of such a round fall by one factor. Lowering only the claims would have given them nothing when the rest equals the round's budget.
  Sharing had been rejected before, since Sybils that had passed one audit then cut honest pay by a third. Now it happens only in that round, and [is refunded](../deferred-pay.md#refunds-for-claims).
- **What remains:** No room is kept for a suspect claim until its key is proven or has pending pay, and releasing one can take room that was kept for another
  (an expected failure in `tests/protocol/test_open_pay_bugs.py`). Keeping room would let free keys stop training.
- **Tests:** `test_total_budget_keeps_room_for_honest_claims` and `test_flood_of_failed_tests_evicts_no_untested_claim` in `tests/protocol/test_deferred_pay.py`;
  `test_total_budget_covers_the_claims_of_a_last_round_with_more_work_than_reward` and `test_false_claims_take_no_pay_of_the_last_round` in `tests/protocol/test_claim_refunds.py`.
