# After one failed poll, a committed worker waited only for a coordinator

- **Found by:** a tester who did not write the code.
- **How it showed:** With one storage node and a paused coordinator, a worker never revealed, although storage had the publication.
- **Cause:** Once every node had failed, the worker fell back to a coordinator, without a timeout and without a way back. The refresh of the nodes had a related fault: its 1.5 s ended before the 2 s after which a silent coordinator is replaced.
- **Fix:** The coordinators are asked in the background for up to 10 s, and the polls of storage continue.
- **Tests:** `tests/client/test_home_timeouts.py`.
