# The last rounds underpaid workers although `total_budget` covered them

- **Found by:** a tester who did not write the code.
- **How it showed:** With `validator_percent=95`, a round that cost 460,000 opened with 645,758 left, and paid its workers 64%.
- **Cause:** The rest of the budget was split by `validator_percent`, whatever the validators earned.
- **Fix:** Both parts follow `round_reward`, and fall by one factor only if their sum exceeds the rest. The workers' pay of such a round therefore cannot be prepared before finality.
- **The same mistake:** With `validator_percent=100`, the estimate of a round's cost stayed 0, so the budget never stopped training. Any round with credit now sets it.
- **Tests:** `test_last_round_pays_the_full_rate_if_total_budget_covers_its_cost` and the next two in `tests/protocol/test_round_cost.py`.
