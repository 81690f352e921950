# The forecast gave a third or less of a small pool's remaining rounds

- **Found by:** a tester who did not write the code.
- **How it showed:** With three validators, it fell from 50 to 48 while 8 rounds ran.
- **Cause:** It divided by the most batches that a round may use.
- **Fix:** It divides by what the present validators use. A round still opens only with the most, so the count reaches 0 exactly when the pool stops, and no rule changes.
- **Cost:** The forecast falls when validators join.
- **Test:** `tests/protocol/test_forecast.py`
