# `pool forecast` assumed that a round takes only its two windows

- **Found by:** a tester who did not write the code.
- **How it showed:** The forecast left out scoring, in-round audits and extensions: a pool with windows of 4 s had rounds of 4.4-4.8 s.
- **Cause:** It multiplied the remaining rounds by `commit_window_ms + reveal_window_ms`.
- **Fix:** Coordinators average the time beyond the windows over the last 20 rounds, from their recorded timelines, and the forecast adds it to the current windows. Pauses, empty rounds and abandoned rounds do not count. Until a round is measured, the forecast says "at least". Differences of consecutive deadlines would have needed no endpoint, but they include pauses.
- **Cost:** Up to 40 small queries, once per round and only on request.
- **Test:** `tests/coordinator/test_forecast.py`
