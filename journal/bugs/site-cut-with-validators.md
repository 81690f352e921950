# A cut between two sites with validators holds the round (open)

- **Found by:** a tester who tried to break [the fix for storage links](site-link-cut-hangs-round.md).
- **How it showed:** One site had four storage hosts and seven validators, the other three and one. Only the link between them was cut.
  In 3 of 4 runs, the round stayed in `score` for the 110-150 s of the cut. It ended once the link returned.
- **Cause:** From the logs: the smaller site had a write quorum and acknowledged reveals, which no quorum of validators could read. Its nodes reached the log, so none counted as down.
- **Failed attempt:** Requiring a copy at a second site while one reaches the log. No reveal was then acknowledged, and the round stayed in `reveal` for all 150 s of the cut, in one run.
- **Not built:** Dropping those reveals would finalize the round partially. What remains is a relay through the coordinators, which handle no update bytes, or a vote on which site counts as down.
- **Test:** `tests/storage/test_peer_partitions.py::test_validators_of_each_live_site_can_read_an_acknowledged_reveal` shows only the cause.
