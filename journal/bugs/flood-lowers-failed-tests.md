# Beside a flood, newcomers' failed tests earn less than other updates (open)

- **Found by:** the developer, while designing [one rate](../one-rate.md) for all updates.
- **How it shows:** Audits have [shown a flood](../flood-limit.md), and over 32 of its keys still await theirs. In a round with more work than its reward covers, four honest newcomers that fail a test then share 25%, and four other updates 75%.
  In a lasting flood they share 1%. Refunds reach the common rate only if the honest ones among such updates fit into that share.
- **Cause:** Before its audit, nothing tells such an update from free noise. A round's cost is bounded, so its share must be withheld from the others until then.
- **Not fixed:** Without the limit, noise holds back almost all honest pay for as long as it lasts. That file lists the other options. A price for such claims, such as a bond, would remove the conflict.
- **Test:** `test_newcomers_failed_tests_earn_the_common_rate_beside_a_flood` in `tests/protocol/test_round_cost.py` is expected to fail with 100 noise keys.
