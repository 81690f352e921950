# `settle` failed once the pattern refused about 70,000 unpaid addresses

- **Found by:** a tester who did not write the code.
- **How it showed:** After a change of `payout_address_pattern`, each `settle` got `too_large`, so keys with valid addresses were not paid either.
- **Cause:** The settlement's entry listed a digest of every refused address, and an entry has at most 1 MiB.
- **Fix:** Beyond 65,000 refused addresses, it lists accepted ones instead. If those are too many as well, it takes the largest amounts, and the next `settle` pays the rest.
- **Test:** `tests/coordinator/test_large_ledger.py::test_valid_address_is_paid_beside_72_000_refused_ones`, and the test after it.
