# A restored pool did not know which settlements were paid

- **Found by:** A review of the journal.
- **How it showed:** After the loss of the operator's directory, only the operator's answer prevented a second payment of the last settlement.
- **Cause:** Transfer IDs were only in local files.
- **Fix:** They are archived like keys, and `settle` waits for that. If the archive is unavailable, it exits with 3, and its repetition archives the
  ID without paying.
- **Rejected:** A log entry for each transfer. It needs a new rule and table, and a lost log would still leave only the file.
- **Test:** `tests/operations/test_restored_directory.py::test_settlements_and_their_transfer_ids_are_restored`
