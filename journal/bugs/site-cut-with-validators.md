# A cut between two sites with validators held the round

- **Found by:** a tester who tried to break [the fix for storage links](site-link-cut-hangs-round.md).
- **How it showed:** One site had four storage hosts and seven validators, the other three and one. Only the link between them was cut.
  In 3 of 4 runs, the round stayed in `score` for the 110-150 s of the cut. It ended once the link returned.
- **Cause:** From the logs: the smaller site had a write quorum and acknowledged reveals, which no quorum of validators could read. Its nodes reached the log, so none counted as down.
- **Failed attempt:** Requiring a copy at a second site while one reaches the log. No reveal was then acknowledged, and the round stayed in `reveal` for all 150 s of the cut, in one run.
- **Fix:** The coordinators relay reads to a node that answers them, but not the reader. [The design](../site-cuts.md).
- **Test:** `tests/storage/test_peer_partitions.py`. Its expected failure demanded a copy beyond the cut, which the failed attempt rules out. It now reads the reveal from there.
