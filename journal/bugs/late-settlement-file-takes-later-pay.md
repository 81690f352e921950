# A lost settlement's file that came at a second restore was deducted from later pay

- **Found by:** a tester who did not write the code, by reading it.
- **How it showed:** A restore lacked the file of a settlement of lost rounds. The pool ran on, and the operator restored again with the file, as `settle` advises. Workers then got 2,125 of the 2,700 million units that they had earned.
- **Cause:** The write-off was what a key had been paid beyond all its awards, including those since the first restore.
- **Fix:** Only awards up to the settlement's last round count, with later refunds of their claims.
- **Test:** `tests/operations/test_restore_sequences.py::test_settlement_file_of_a_second_restore_takes_no_later_pay`
- **Left:** The write-off also counts toward the refunds of all open claims, which then include some from after the first restore. Those refunds can be lower; nothing is paid twice.
