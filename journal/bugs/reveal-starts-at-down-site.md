# A delayed reveal started at a site that had long been down

- **Found by:** a large run with a lost site, and then a tester.
- **How it showed:** Six of six reveals that began 2 s before the deadline spent 3 s at a site that had been cut off 14 s earlier.
- **Cause:** The client ordered the nodes by its last status, and `bench` slept without reading one.
- **Fix:** An upload that starts after send-by, with a status over 10 s old, also asks a second site for the status, and moves at once if its node is down. `bench` reads a status 4-9 s before a delayed reveal, so its keys do not add that connection to the peak.
- **Tests:** `tests/client/test_home_timeouts.py`.
