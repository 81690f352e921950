# A cut from the workers and late workers look alike (open)

- **Found by:** [random fault runs](../window-closing.md), in which seeds 5035 and 7043 lost their reveals.
- **How it showed:** In simulation, with nine storage hosts:
  - All are cut from the workers while the log is down, from 7 s before the deadline until 15 s after it. A reveal that started at send-by is lost.
  - All are cut from the log from 12 s before the deadline until 10 s after it, and no worker sends meanwhile. The window is repeated, and four of four late reveals count.
- **Cause:** A storage node sees only that no worker reaches it. It takes that for an outage if the log runs without it, and for late workers if the log is down too.
- **Status:** Open. Validators could testify whether they reached storage. That would settle both cases, but not a cut of the workers' links alone.
- **Test:** `tests/protocol/test_open_deadline_bugs.py` is expected to fail. Release 0.5.0 asserted the first loss, and had no test of the second.
