# One unreachable storage node blocked the others

- **Found by:** a tester who did not write the code.
- **How it showed:** After ten commits, writes on the two healthy nodes hung, and the round was final without a reveal.
- **Cause:** Giving up on the third copy cost a retry token, and a write earned back only a fifth of one. Without a
  token, the write waited 70 s.
- **Fix:** A request that stalls for 3 s while others succeed needs no token, and the copies of a commit never do.
- **Other attempts:** Refilling tokens by time was rejected: general slowness would then add requests without a bound.
- **Cost:** More hedged requests to replace a node that is 3 s slower than its peers; not measured.
- **Test:** `tests/storage/test_outages.py::test_commits_do_not_wait_for_an_unreachable_node_that_sends_heartbeats`,
  `tests/client/test_failover.py::test_long_stall_is_confirmed_without_retry_tokens`
