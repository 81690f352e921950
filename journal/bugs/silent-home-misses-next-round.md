# After an early close, a silent home cost its workers the next round

- **Found by:** a tester who did not write the code.
- **How it showed:** A worker logged nothing for 31.5 s, while the next round opened and closed.
- **Cause:** Each poll lasted until the published deadline, which an early close replaces. Likewise, a reservation waited at a silent home for a quarter of the commit window, which is longer than the cutoff.
- **Fix:** With early closing, a poll and its timeout take at most half of the cutoff, or 2.5 s. A reservation leaves a silent home after half of the time until the cutoff.
- **Tests:** `tests/client/test_home_timeouts.py`.
