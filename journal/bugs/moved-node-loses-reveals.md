# A committed worker never learned the new URL of a moved storage node

- **Found by:** a tester who did not write the code.
- **How it showed:** The only node moved 46 s before the reveal deadline, and the worker earned nothing.
- **Cause:** Every request between the commit and finality fell back to a coordinator before the refresh of the nodes, and an upload fixed its nodes at its start.
- **Fix:** Each cycle of failed requests or transfers refreshes the nodes, and a running upload adopts them.
- **Tests:** `tests/client/test_home_timeouts.py`.
