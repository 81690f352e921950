# Open: data whose records are lost can be held out again

- **Found by:** a tester who did not write the code.
- **How it showed:** After the backup, A and B were added, and the pool directory was lost. After `restore --keep-held-out`
  and `add-data A B`, 154 of 576 held-out sequences had text that lost rounds had disclosed; 190 in a second run.
  Repeating the two commands unchanged gave 0.
- **Cause:** The restore skips a number of batches. They hold the disclosed text only if the segment is rebuilt
  identically. Text of the lost training files can be held out for the same reason.
- **Why it is open:** With `corpus/`, `held-out/` and the storage disks lost, every remaining file is the same
  whether the lost pool added A, B or other text. No rule can then tell which documents are public.
- **Options rejected on paper:** Ordering the batches by fingerprint spreads the first k batches of A over the first 2k of
  A and B, and does nothing if new data comes first. Skipping the whole next segment fails for the one after it. Holding
  out other fingerprints selects the lost training text. Refusing all further data ends the pool.
- **Mitigation, not a fix:** The manual and the output of `restore` say how to add such data. A backup after each
  `add-data` avoids the case.
- **Test:** `tests/operations/test_lost_segments.py::test_lost_additions_that_are_combined_reuse_no_disclosed_text` is
  expected to fail.
