# A commit window stayed open while copies timed out (open)

- **Found by:** a `bench` run with 2,000 workers, 40 validators and three storage nodes, beside other load.
- **How it showed:** Round 2 was still in its commit phase after six minutes of extensions, with 803 of about
  2,000 commits, when the run was ended. No node was down, and the other load had ended.
- **Cause:** Inferred from the logs and one node's metrics: each node held 1,024 commits, whose copies took 25
  s on average but were repeated after 10 s, mostly on new connections. Each failure counted as an outage.
- **Fix:** None yet.
- **Failed attempts and wrong guesses:** A limit of 64 concurrent writes of declarations ran without harm, but
  could not be shown to help, and was left out. The hang did not recur in four rounds without it, although two
  had storage nodes paused for 15 and 22 s.
- **Test:** Expected to fail, and shows only the unbounded copies: `tests/storage/test_commit_bursts.py`
