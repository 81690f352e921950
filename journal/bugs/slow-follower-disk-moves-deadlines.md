# One follower's slow disk moved deadlines

- **Found by:** a tester who did not write the code.
- **How it showed:** With 400 ms per fsync at one follower, two healthy storage nodes counted as down, and a round was extended by 41 s.
- **Cause:** Streams chose a coordinator by pings, which need no log. Heartbeats through the follower timed out.
- **Fix:** After a call is 1.5 s overdue, new calls prefer the other coordinators for 60 s. That adds no request.
- **Other option:** A follower could report itself unavailable when it lags. In an overload, that would send every call to the writer.
- **Cost:** After a slow failover or an overload, a node can use a distant coordinator for 60 s. If the slow one is its only near one, it tries it again each minute, and that one still answers `/healthz` with 200. Not measured.
- **Test:** `tests/client/test_stream.py::test_slow_call_sends_only_new_calls_to_another_coordinator`
- **Found afterwards:** A second tester saw all nodes return each minute, so a slow coordinator now stays last among equally near ones.

## Seconds before a deadline

- **How it showed:** That tester started the fault 2.2 s before a deadline, which then moved by a whole window, so late reveals counted.
- **Cause:** Calls move after 1.5 s, and so much silence at a deadline already is an outage.
- **Fix:** A heartbeat that is unanswered for 0.4 s goes to a majority of the coordinators. With one storage node on a follower whose
  fsyncs took 1 or 3 s from 2.0-2.4 s before the reveal deadline, the window was repeated in 3 of 4 runs before, and in 0 of 6 after.
- **Other option:** Move all calls sooner. Below one second, ordinary load would move them, and the next heartbeat would still be too late.
- **Cost:** While the log needs over 0.4 s, it gets each heartbeat two or three times. Reveals still wait for their calls to move: up to 2 s in these runs.
- **Test:** `tests/client/test_stream.py::test_only_urgent_calls_leave_a_slow_coordinator_within_half_a_second`. It replaces an expected
  failure that demanded the other option.
