# A waiver paid the noise of a key that had passed no audit

- **Found by:** a tester who did not write the code, on the day that the ledger of version 6 was written.
- **How it showed:** New keys submitted noise, and then false updates that passed screening. Both rounds were waived. A noise claim of 1,195,351 vested, without an audit or a vetting of its key.
- **Cause:** Any vested pay made a key proven, including pay that a waiver had vested.
- **Fix:** Only a passed audit or open training does. `verify` keeps the old rule for version 5's rounds, so a key that was proven that way stays proven.
- **Test:** `tests/protocol/test_waived_claims.py::test_waived_pending_pay_does_not_prove_a_key`.
