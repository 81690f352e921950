# A flood of failed tests delayed the refunds of other claims

- **Found by:** the author of the audit share for suspect claims, and then reproduced in the simulator.
- **How it showed:** Eight false updates diluted a vetted key's claim. Its refund came in round 5. With 100 more keys that failed a test in the same round, it had not come by round 150.
- **Cause:** A period was priced again only once all its claims had ended. Suspect claims are free, and get 1 audit in 65.
- **Fix:** They dilute no other tier, so a round's shares go to two periods: one refunds the suspect tier, and one the others. The refund now comes in round 9. `verify` repeats the same ledger code.
- **Not chosen:** Refunding one period tier by tier. The flood would keep each period open, so either their number or their rounds would grow without bound.
- **What remains:** An honest suspect claim's refund waits for the flood, which is what diluted it. So do the refunds of a round that `total_budget` has limited: the flood's claims hold that money until they fail or expire.
  A round that dilutes both groups keeps its shares twice.
- **Test:** `test_flood_of_failed_tests_does_not_delay_the_refund_of_other_claims` in `tests/protocol/test_claim_refunds.py`.
