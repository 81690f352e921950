# A lost gradient upload hung the round

- **Found by:** a tester who did not write the code.
- **How it showed:** After `remove-storage` or one corrupt file, the round still waited for the pooled
  gradient after 300 s.
- **Cause:** A removed node never counted as failed. On the slow path, each reissue of the pooled sum reset
  the timer that restarts the attempt, although the lost blob was an input of that sum.
- **Fix:** A removed node counts as failed. If the pooled sum stalls again after a reissue, the attempt
  restarts. Only the scheduler changes, so old logs replay as before.
- **Cost:** If all validators are silent for 12 task timeouts instead of 16, they compute their gradients
  again.
- **Test:**
  `tests/protocol/test_lost_gradients.py::test_attempt_restarts_if_no_validator_can_sum_the_gradients`
