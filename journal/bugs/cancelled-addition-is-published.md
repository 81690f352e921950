# The next `add-data` published a cancelled one

- **Found by:** a tester who did not write the code.
- **How it showed:** `add-data wrong/` was stopped with Ctrl-C before its upload. `add-data right/` published both.
- **Cause:** Every record that was not in the log counted as lost in a restore, and no command could discard one.
- **Fix:** A record is pending until it is logged. `add-data` refuses files that lack any document of a pending segment, and
  `withdraw-data` discards it. After a restore, only its files publish it.
- **Not built:** Comparing paths: the operator may delete a private file and repeat the same command.
- **Cost:** The training file may have been uploaded, so a discarded segment's training text counts as public. It stays in `public/`,
  from which a storage node serves it to a client that knows its digest. No response names that digest. Records of earlier
  releases do not show whether they were logged, and are published as before.
- **Test:** `test_cancelled_addition_is_not_published_with_other_files` and
  `test_restore_publishes_an_interrupted_addition_only_with_its_files` in `tests/operations/test_lost_segments.py`
