# A cut from the log lets late reveals count if most keys are late

- **Found by:** a second reader of the [closing rule](../window-closing.md), before the release.
- **How it showed:** Nine simulated storage nodes were cut from the log for 5 s, 17 s before the deadline, while workers reached them. Four of six keys sent 1 s late.
  The deadline moved by 8 s, and their reveals counted.
- **Cause:** No worker sent during the cut, so each node took it for a cut from the workers too, and any such outage left a whole window. Had a worker sent, a second rule
  would have repeated the window, because most reveals were missing after a cut.
- **Fix:** A cut that is over by send-by moves no deadline. The uploads that it may have delayed are then in progress, and get an [allowance](../upload-allowances.md).
  One that lasts past send-by leaves no time for that evidence, and stays a limit.
- **Tests:** `test_short_or_late_cut_from_the_log_moves_no_deadline_if_most_are_late` and the tests of early cuts in `tests/protocol/test_simulated_deadlines.py`
