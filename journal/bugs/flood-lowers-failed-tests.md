# Beside a flood, newcomers' failed tests earn less than other updates (open)

- **Found by:** the developer, while designing [one rate](../one-rate.md) for all updates.
- **How it shows:** Audits have [shown a flood](../flood-limit.md), whose claims still await theirs. In a round with more work than its reward covers, four honest newcomers that fail a test then share 5%, and twelve other updates 95%.
  In a lasting flood they share 1%. Refunds reach the common rate only if the honest ones among such updates fit into that share. At first one failed audit set such a limit; it now takes over 32 keys.
- **Cause:** Before its audit, nothing tells such an update from free noise. A round's cost is bounded, so its share must be withheld from the others until then.
- **Not fixed:** Without the limit, noise holds back almost all honest pay for as long as it lasts. A price for such claims, such as a bond, would remove the conflict.
- **Test:** `test_newcomers_failed_tests_earn_the_common_rate_beside_a_flood` in `tests/protocol/test_floods.py` is expected to fail.
