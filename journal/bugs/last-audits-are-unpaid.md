# `total_budget` kept nothing for the last audits

- **Found by:** a tester who did not write the code, once, on a real pool: validators got 24 units for 48 audits.
- **How it showed:** In the state machine, training went on while the budget covered one more round. The rounds that then audited the pending pay used up the rest, and paid validators less than their rate, or nothing.
- **Cause:** The stop rule counted only the last round's payout.
- **Fix:** It also counts the validators' pay for one audit of each account, and of each award of one more round. In a pool of 30 keys, the estimate was 455,353 for 119 accounts, and their audits cost 455,178.
- **Its cost:** A budget of N round rewards now pays fewer than N full rounds if their audits need more than the validators' unused part. Two tests that expected four rounds got half a round's reward more.
- **What remains:** Claims are free, so their audits get no room. Nor do failed audits' extra replays, or the audits of a first round that the budget barely covers.
- **Test:** `test_total_budget_keeps_the_validators_pay_for_the_last_audits` in `tests/protocol/test_round_cost.py`.
