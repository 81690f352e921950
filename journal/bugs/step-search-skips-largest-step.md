# The manual misstated the choice of the step

- **Found by:** a tester who did not write the code.
- **How it showed:** With six candidates, the published step was not the largest that lowered the loss.
- **Cause:** The rule also requires a loss within 0.03 nats of the best, which no document said.
- **Fix:** The documents state the rule. The code is unchanged.
- **Failed attempts and wrong guesses:** Removing the limit would match the old text, but round 2's honest
  updates can then all fail the shard test (`../training-schedule.md`).
- **Cost:** None.
- **Test:** `tests/protocol/test_training_schedule.py`
