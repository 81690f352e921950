# A cut from the log lets late reveals count if most keys are late

- **Found by:** a second reader of the [closing rule](../window-closing.md), before the release.
- **How it showed:** Nine simulated storage nodes were cut from the log for 5 s, 17 s before the deadline, while workers reached them. Four of six keys sent 1 s late.
  The deadline moved by 8 s, and their reveals counted.
- **Cause:** One client inside a real cut can make storage look reachable. So the log repeats the window if it lost a quorum of the nodes and most reveals are missing.
  Keys that are late by choice give it the same input.
- **State:** Open. Without the rule, one client ends a round with none of its reveals, which is worse. It takes a majority of the keys and a fault that they cannot cause.
  Not tried: ignoring a cut that ended early enough for every upload to be repeated.
- **Test:** the expected failure of `test_short_or_late_cut_from_the_log_moves_no_deadline_if_most_are_late` in `tests/protocol/test_simulated_deadlines.py`.
