# An early close cut off the sample of validators that were slower than the estimate

- **Found by:** the [independent check of certification](../certification-check.md), before the release.
- **How it showed:** Twelve simulated validators replayed 54 samples for 150 workers that delivered at once. The windows closed after 35 to 76 s of their 540 s, with these results.

  | Replay time, over `sequence_replay_us` | Confirmed before | Confirmed now |
  |---|---|---|
  | 1 | 54 | 54 |
  | 1.5 | 37 | 49 |
  | 2.2 | 23, and still certified | 49 |
  | 3.7 and 7.4 | 16 and 9, so the round fell back | 49 |

- **Why it matters:** `init` measures the estimate on the operator's machine. With slower validators, every round had half of its sample, or fell back.
- **Cause:** The early close trusted the estimate, although the reports show the real progress once the commits have closed.
- **Fix:** The reveal window also stays open while over a third of the auditors owe a report. Colluders and paused validators are fewer. The published deadline still ends it.
- **Test:** `test_reveals_stay_open_for_auditors_that_are_slower_than_the_estimate` in `tests/protocol/test_pace.py`.
