# Storage nodes published a wrong time after a restart of all coordinators

- **Found by:** a tester who did not write the code.
- **How it showed:** After the coordinator was down for 45-50 s, the `now_ms` of `/v1/publication` was 45-53 s ahead. A worker that read it
  could skip the round; none was seen to.
- **Cause:** The pool time had stopped, but the nodes' estimates had not. A long poll that spans the outage bounds the time too loosely to show that.
- **Fix:** The timestamp of each logged heartbeat bounds the estimate too.
- **Cost:** None. Until its first heartbeat after the restart is answered, a home still reports the old estimate.
- **Test:** `tests/client/test_pool_time.py::test_first_heartbeat_after_a_restart_of_the_pool_corrects_the_time`
