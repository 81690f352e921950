# K22: honest updates earn zero on mixed scripts (open)

- **Found by:** a review of the code and the journal.
- **How it showed:** 0.5-2% of honest updates earned zero on three languages. Directly after 3% of Thai rows
  were added to a calibrated pool, 13 of 24 unreplayed honest updates were `not_from_shard`.
- **Cause:** Honest and false measurements overlap. The cause after an addition is not diagnosed; the limits
  then stem from other text.
- **Fix:** Not attempted yet.
- **Failed attempts and wrong guesses:** Six synthetic mixes of Cyrillic and Chinese that were present at
  calibration zeroed no update in 5 to 12 rounds each.
- **Test:** Expected to fail:
  `tests/bench/test_open_scoring_bugs.py::test_honest_updates_are_paid_after_text_in_another_script_is_added`
