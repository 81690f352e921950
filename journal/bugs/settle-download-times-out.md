# `settle` recorded a settlement that it could not download in 30 s, and then paid nobody

- **Found by:** a tester who did not write the code.
- **How it showed:** 67,887 payments had 88 MB. The ledger counted them as paid, no CSV file existed, and each later `settle` failed alike.
- **Cause:** The client's timeout limited the whole request.
- **Fix:** While the body of a bulk response arrives, only silence ends it. That also covers the records that `abandon-round` and `rebuild` read.
- **Test:** `tests/coordinator/test_large_ledger.py::test_settlement_download_outlasts_the_timeout_while_bytes_arrive`
