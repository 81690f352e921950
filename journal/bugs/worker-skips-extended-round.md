# After an outage of the log, workers skipped the round that it had extended

- **Found by:** a tester who did not write the code.
- **How it showed:** Up to 5 of 8 workers with a slot logged that the commit deadline was too close, although it had moved by 29 s.
- **Cause:** A home answers from its cached publication, which can be older than the slot that it has just forwarded.
- **Fix:** A worker that plans its training after the draw deadline asks with `is_current`. The home then reads the publication again, once for all waiting workers. Putting the deadline into the slot was rejected: the slot precedes the downloads, and has no clock.
- **Tests:** `tests/client/test_home_timeouts.py`.
