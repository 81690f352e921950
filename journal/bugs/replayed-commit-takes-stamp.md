# A replayed commit made a timely one late

- **Found by:** a review of the code; two tests on running servers then reproduced it.
- **How it showed:** A commit reached its node 1.8 s before the deadline, during a short gap in the log, and was refused. Another
  request of its key was open: a failing first attempt, or its commit of an earlier round, which anyone can take from the record.
- **Cause:** One lock served all rounds of a key, and a request that waited for it got no arrival stamp.
- **Fix:** The lock is per round and key, and every commit gets a stamp. The first two concurrent attempts delay the deadline's confirmation.
- **Cost:** None measured. A third attempt can still lose the race with that confirmation if both others fail after the deadline.
  If all delayed it, one key could hold it back with a queue of them.
- **Test:** `tests/storage/test_repeated_commits.py::test_replay_of_another_round_does_not_make_a_commit_late` and
  `::test_timely_repetition_counts_if_the_first_attempt_fails_late`
