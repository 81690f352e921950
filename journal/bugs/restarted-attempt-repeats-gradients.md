# A restarted attempt repeated the gradients, beyond the evaluation bound

- **Found by:** the random fault runs, seed 101002, with two runs on one core.
- **How it showed:** Three validators used 37.8 to 39.9 evaluations for scoring in one round, where P5 allows 36.
- **Cause:** Storage nodes were silent while they held the gradients, so the scheduler restarted the attempt three times. Each time, a validator computed
  the gradients and the loss on the evaluation set again, although their inputs do not change within a round.
- **Fix:** It keeps those results until the round is final. In one such run afterwards, two validators had 6 and 8 gradient tasks
  in a round, against 7 and 8 before, and no check failed.
- **Rejected:** Sharing one call between the tasks would keep computing after a task has closed.
- **Cost:** Memory of one update for each gradient that a validator has computed. Updates are still measured again if a restart changes the pooled gradient.
- **Test:** `tests/validator/test_repeated_tasks.py`
