# `settle` paid an address that the current pattern refuses

- **Found by:** a tester who did not write the code.
- **How it showed:** After the operator changed `payout_address_pattern` from a test network's format to the main one, the CSV file paid the old address, and the ledger counted it as paid.
- **Cause:** The pattern was applied only when an address was set.
- **Fix:** The coordinator that proposes a settlement applies the pattern on a thread, and puts the digests of the refused addresses into the entry. Replicas only read that list: a match has a timeout, so they could otherwise disagree, or stall. Totals and accounts use the same cached results. Revoking the addresses at `pool set` was simpler, but a mistyped pattern would then delete them all. A linear-time engine would be deterministic, but refuses patterns that pools may have.
- **Cost:** An entry holds about 69,000 refused addresses with unpaid rewards; beyond that, `settle` is refused as too large. A pattern that backtracks takes 0.1 s per address, so `settle` can time out and need repeating.
- **A race in that fix:** An address that was accepted under the old pattern, but logged only after a settlement's check, was paid unchecked. Its entry now names the pattern that it matched, and the log refuses it under another one; the client's retry is checked again.
- **Test:** `tests/coordinator/test_address_patterns.py`
