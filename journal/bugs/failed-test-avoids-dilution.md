# A new key that fails a test on purpose avoids dilution

- **Found by:** the [independent check of certification](../certification-check.md), before the release.
- **How it showed:** In a simulated round whose reward covers 10 keys, 10 vetted and 60 new keys trained. The new keys vested 0.77 round rewards.
  With a failed test they vested 5.4. A worker fails one by declaring false row gains, and its update still passes the audit.
- **Cause:** Anyone can add updates that fail a test, so those of unvetted keys lower no pay rate, not even each other's. Each of their claims has the rate of a round without them.
- **Fix:** Such claims share the round's budget with all updates, so failing a test never raises a rate.
- **Cost:** Free copies can dilute the claim of an honest newcomer that failed a test, though no pending pay and no other claim. The right rate would count
  only the claims that pass, which is unknown at finality. Lowering the rate with each release would still have paid about 1.7 round rewards here (calculated).
- **Test:** `test_failing_a_test_on_purpose_does_not_raise_the_pay_of_trained_updates` in `tests/protocol/test_deferred_pay.py`.
