# One follower's slow disk moved deadlines

- **Found by:** a tester who did not write the code.
- **How it showed:** With 400 ms per fsync at one follower, two healthy storage nodes counted as down, and a round was extended by 41 s.
- **Cause:** Streams chose a coordinator by pings, which need no log. Heartbeats through the follower timed out.
- **Fix:** After a call is 1.5 s overdue, new calls prefer the other coordinators for 60 s. That adds no request.
- **Other option:** A follower could report itself unavailable when it lags. In an overload, that would send every call to the writer.
- **Cost:** After a slow failover or an overload, a node can use a distant coordinator for 60 s. If the slow one is its only near one, it tries it again each minute, and that one still answers `/healthz` with 200. Not measured.
- **Test:** `tests/client/test_stream.py::test_slow_call_sends_only_new_calls_to_another_coordinator`
- **Still open:** A second tester started the fault 2.2 s before a deadline, which then moved by a whole window. Nothing was lost. Calls move after 1.5 s, and so much silence at a deadline already is an outage. No fix was attempted; the last test of that file is expected to fail. That tester also saw all nodes return each minute, so a slow coordinator now stays last among equally near ones; this was not rerun.
