# A new key that fails a test on purpose avoids dilution

- **Found by:** the [independent check of certification](../certification-check.md). Open.
- **How it showed:** In a simulated round whose reward covers 10 keys, 10 vetted and 60 new keys trained. The new keys vested 0.77 round rewards.
  With a failed test they vested 5.4. A worker fails one by declaring false row gains, and its update still passes the audit.
- **Cause:** Anyone can add updates that fail a test, so those of unvetted keys lower no pay rate, not even each other's. Each of their claims has the rate of a round without them.
- **Limits:** It needs real training, a new key for each series of claims, and an audit that nothing else needs. `total_budget` still holds.
- **Options:** The right rate counts the claims that will pass, which is unknown at finality.
  Capping a round's suspect claims at one budget bounds the excess, but lets free copies dilute an honest newcomer's claim.
  Lowering the rate with each release needs each round's totals in the ledger and in `verify`.
- **Test:** `test_failing_a_test_on_purpose_does_not_raise_the_pay_of_trained_updates` in `tests/protocol/test_open_pay_bugs.py`.
