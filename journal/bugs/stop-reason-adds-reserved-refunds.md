# The stop reason gave another spent amount than `status`

- **Found by:** a tester who did not write the code.
- **How it showed:** With 7,000 spent and 3,000 reserved for refunds, `status` said that 7,000 was spent, and the stop reason 10,000.
- **Cause:** The text called the sum of both "spent".
- **Fix:** It states them separately.
- **Cost:** None.
- **Test:** `tests/protocol/test_stopping.py`
