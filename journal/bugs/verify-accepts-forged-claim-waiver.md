# Under a waiver, `verify` accepted vested noise and withheld claims

- **Found by:** a tester who did not write the code, on the day that the ledger of version 6 was written.
- **How it showed:** With `last_waived_round` set, re-signed records passed that released noise keys' suspect claims, or that moved vetted keys' claims to `waived_claims`, where they get no audit.
- **Cause:** `verify` compared only a waived claim's amount and round.
- **Fix:** It also follows whether each claim failed a test. It refuses the release of an unproven key's suspect claim or of a refuted sample, the withholding of any other claim, and a round that omits the release of a proven key's waived amount.
  It also refuses negative `prepaid_amounts`. The records omit when an audit stalled, so the time of a waiver stays the operator's choice.
- **Tests:** `test_verify_rejects_*` in `tests/protocol/test_waived_claims.py`. The release of a refuted sample has none.
