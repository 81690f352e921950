# A restore ignored a paid settlement that differed from the backup's

- **Found by:** a tester who did not write the code.
- **How it showed:** `settle` logged settlement 1 and failed, and backup B followed. After a restore of the older backup A, another settlement 1 was paid.
  A restore of B then paid 146,803,684 twice, and never paid 48,938,319.
- **Cause:** A restore read only the files with numbers beyond the backup's settlements.
- **Fix:** It compares the other files with the backup's summaries, and refuses the backup if one differs.
- **Cost:** Such a backup cannot be restored. A damaged settlement file must be replaced or moved first.
- **Test:** `tests/operations/test_restore_sequences.py::test_backup_with_another_settlement_of_a_paid_number_is_refused`
