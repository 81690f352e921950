# `verify` refused an honest history after two waivers

- **Found by:** a tester who did not write the code, on the day that the ledger of version 6 was written.
- **How it showed:** A new key had a suspect claim and an untested one in two rounds whose models were lost. After the two waivers that `status` advised, every `verify --first-round 1` failed with "no waived claim of KEY releases".
- **Cause:** `verify` used one set for the keys that are proven and for those whose claims cannot expire. For a key that merely had pending pay, it took the second claim's release for that of the waived amount, and forgot the amount.
- **Fix:** `verify` derives the proven keys as the ledger does, and expects the release of a waived amount exactly when its key is proven.
  From the same tester's reading: the waiver of a claim without an amount leaves no record, so `verify` no longer requires a refund to wait for such a claim. That case has no test.
- **Test:** `tests/protocol/test_waived_claims.py::test_verify_accepts_a_second_waiver_for_an_unproven_key_with_pending_pay`.
