# One changed bit on disk slashed a validator

- **Found by:** a tester who did not write the code.
- **How it showed:** The validator signed a wrong norm and lost half its stake.
- **Cause:** Buffers in the temporary file were mapped without a check. Cached training files, the evaluation
  batch and the initial model were checked only once.
- **Fix:** Each read copies the bytes and checks their digest, or the row tree; on a mismatch they are
  downloaded again. Sums read their updates eight at a time. A full disk no longer restarts the round.
- **Failed attempts and wrong guesses:** Hashing the mapping would not suffice: a sum held it for minutes,
  during which its pages can be read again.
- **Cost:** One copy and one hash per use of a buffer on disk; not measured.
- **Test:** `tests/validator/test_buffers.py::test_update_is_downloaded_again_after_a_disk_fault`,
  `tests/client/test_rows.py::test_cached_file_that_changes_after_its_check_is_not_used`
