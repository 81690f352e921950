# After a second restore, withdrawn data was added again

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** Repeating `add-data` and `withdraw-data` left the withdrawn documents active as a new segment.
- **Cause:** The backup was from between the first restore and its repeated commands, and its withdrawal counted as repeated.
- **Fix:** A withdrawal that is lost in the backup is lost after its restore.
- **Cost:** None.
- **Test:** `tests/operations/test_restore_sequences.py::test_withdrawal_stays_lost_in_a_backup_from_before_its_repetition`
