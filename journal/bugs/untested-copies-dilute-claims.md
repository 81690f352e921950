# Untested copies dilute honest claims

- **Found by:** the [independent check of certification](../certification-check.md), before the release.
- **How it showed:** In the simulated round after `add-data`, whose reward covered 30 keys, 60 new keys submitted copies. The deferred pay of 30 honest keys fell to a third,
  and stayed there after every copy had failed its audit.
- **Cause:** While the shard test is off, a copy fails no test, so its claim shared the budget with those of vetted keys and of honest newcomers. Only pending pay is refunded.
- **Fix:** The claims of vetted keys share the budget only with pending pay and with each other. Before its audit, nothing tells an honest newcomer's update from a copy,
  so all claims are [priced again and refunded](../deferred-pay.md#refunds-for-claims) when their audits have ended. That also covers floods of failed tests, and false updates with pending pay.
- **Tests:** `tests/protocol/test_claim_refunds.py`, and `test_untested_copies_do_not_dilute_the_claims_of_vetted_keys` in `tests/protocol/test_deferred_pay.py`.
