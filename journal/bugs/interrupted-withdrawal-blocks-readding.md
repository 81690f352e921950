# Repeating an interrupted `withdraw-data` did not finish it

- **Found by:** a tester who did not write the code.
- **How it showed:** The command was killed after its log entry, and repeated. Adding the documents again failed with
  "too little data", because all their batches counted as disclosed.
- **Cause:** The number of unused batches can only be read before the log entry, and was kept in memory.
- **Fix:** The first write of the segment's record stores it. The command, or its repetition, subtracts the batches of
  the rounds that opened with the segment since.
- **Cost:** None. If a restore precedes the repetition, all batches still count as disclosed.
- **Test:** `tests/operations/test_data.py::test_interrupted_withdrawal_is_completed_after_later_rounds`
