# A few cheaters cut honest newcomers' pay for good

- **Found by:** a tester who did not write the code, before any release had the rule.
- **How it showed:** Beside six cheaters, 51 honest newcomers whose updates had failed a test vested 900 each instead of 15,000.
- **Cause:** Four failed audits among over 32 suspect keys counted as a flood, and lowered all their claims. Honest keys counted toward the 32, and the largest claims were audited first, so cheaters chose the sample.
  The earlier rule had the same mistake for later rounds: one failure limited them to 25%.
- **Fix:** No claim is lowered. [The limit on later rounds](../flood-limit.md) needs mostly failures in a random sample, and passed audits end it.
- **Also found:** A period's forfeits are refunded in parts while its suspect claims fail. The last part was dropped if it was under 2% of the awards, which cost honest keys 1.1% in one audit order. It is now paid.
- **Tests:** `tests/protocol/test_floods.py`, and `test_claims_of_sybils_cost_no_pay_and_take_only_their_share_of_the_audits` in `tests/protocol/test_deferred_pay.py`.
