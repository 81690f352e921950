# A gain above 21.47 nats zeroed an honest update

- **Found by:** a tester who did not write the code.
- **How it showed:** 11 of 16 honest updates had a false row.
- **Cause:** The worker clipped the gain to int32, and the validator did not.
- **Fix:** Both clip to `ROW_GAIN_RANGE`.
- **Cost:** None.
- **Test:** `tests/model/test_row_limits.py::test_gain_beyond_int32_is_declared_as_its_limit`
