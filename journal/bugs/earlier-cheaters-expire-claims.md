# Cheaters that had failed long before let honest claims expire

- **Found by:** an adversarial review of the rules for suspect claims, in the simulator.
- **How it showed:** 21 cheaters failed their audits, and none was left. Later, five honest newcomers failed a test shortly before `total_budget` ended. With a retention of one round, their claims expired: 0 of 45,000 vested.
- **Cause:** The count that shows a flood fell only when a new key's claim was released, never with time.
- **Fix:** It is 0 while the budget has room, so eight audits must fail after that. Those need no credit. All five keys are now paid.
- **Tests:** `test_earlier_cheaters_expire_no_claim_when_total_budget_ends` and `test_random_attack_on_claims_breaks_no_promise` in `tests/protocol/test_claim_limits.py`.
