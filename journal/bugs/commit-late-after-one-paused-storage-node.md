# One paused node made timely commits late

- **Found by:** a tester who did not write the code.
- **How it showed:** A commit that was sent by send-by needed 5-7 s and got `commit_late`.
- **Cause:** The worker waited 2.75 s for its home, and the next node 3.5 s for its copy to the same paused node.
- **Fix:** Declarations wait 0.5 s for a stalled copy. From 1.1 s after send-by, the worker also sends its commit to
  half of the nodes, at most six, and then to another one every 1.5 s.
- **Other attempts:** Shorter sequential timeouts were rejected: they cancel a request that is only slow.
- **Cost:** Duplicate commits under overload, and two copies of declarations if one of three hosts is slow; not
  measured.
- **Test:** `tests/storage/test_outages.py::test_commit_survives_two_silent_homes_of_five`
