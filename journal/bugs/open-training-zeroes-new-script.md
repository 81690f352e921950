# Open training zeroed honest updates after an addition in another script

- **Found by:** a study with 20 honest keys, and then a comparison of the rules with release 0.4.0.
- **How it showed:** In the two rounds after 90% of the text became Russian, 39 of 40 updates were `harmful`, and one `not_from_shard`. With 28%, 4 of 20 were `not_from_shard` in the first round.
- **Cause:** The limits follow the moving average at the opening, which predates the addition. Replayed training only defers such pay; open training has no deferral.
  In 0.4.0, the round's own reference updates could double the divergence limit. That would not have sufficed: honest updates had 4-10 times the limit.
- **Fix:** The round's reference updates [set limits for pay](../open-screening.md#when-the-text-changes), and only they are merged above the old limits. `verify` recomputes the header's `reference_limits`.
- **What remains:** About 2% of honest updates still failed a test in the five rounds after an addition. Poison that diverges no more than they do is paid in such a round, but not merged. Without a reference update, the old limits apply.
- **Tests:** `tests/protocol/test_reference_limits.py`.
