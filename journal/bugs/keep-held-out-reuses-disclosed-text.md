# Data whose records were lost was held out again

- **Found by:** a tester who did not write the code.
- **How it showed:** After the backup, A and B were added, and the pool directory was lost. After `restore --keep-held-out`
  and `add-data A B`, 154 of 576 held-out sequences had text that lost rounds had disclosed; 190 in a second run.
  Repeating the two commands unchanged gave 0.
- **Cause:** The restore skips a number of batches. They hold the disclosed text only if the segment is rebuilt
  identically. Text of the lost training files can be held out for the same reason.
- **Why no split helps:** With `corpus/`, `held-out/` and the storage disks lost, every remaining file is the same
  whether the lost pool added A, B or other text. No rule can then tell which documents are public.
- **Options rejected on paper:** Ordering the batches by fingerprint spreads the first k batches of A over the first 2k of
  A and B, and does nothing if new data comes first. Skipping the whole next segment fails for the one after it. Holding
  out other fingerprints selects the lost training text. Refusing all further data ends the pool.
  Skipping the lowest hashes of each input file would cover regrouped files, but needs batches in the order of their documents, leaves nothing of small files, and fails
  under another `--field`. Ordering rows by a keyed hash would have passed the test, whose lost rounds disclose one batch, and no larger case.
- **Fix:** The command requires the fact. While the pool's `lost_batch_count` is above 0, `add-data` refuses every document that no record has, unless `--never-added` is given.
  Repeating a recorded addition needs no option. A warning in the manual and in the output of `restore` had not prevented it.
- **Cost:** The option is needed for the rest of that pool's life, unless the restore had `--no-later-data`. The lost text cannot be used again.
- **Test:** `tests/operations/test_lost_segments.py::test_lost_additions_that_are_combined_reuse_no_disclosed_text`
