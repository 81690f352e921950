# A running upload did not learn of an extended deadline

- **Found by:** a review of the code.
- **How it showed:** Against scripted nodes, an upload without a receipt sent no second copy at the new send-by time.
- **Cause:** It got both times once, at its start.
- **Fix:** The answer to each progress probe has the time until the deadline.
- **Cost:** One field; not measured. Extensions under 1 s are ignored.
- **Test:** `tests/storage/test_reveal_client.py::test_client_repeats_an_unacknowledged_reveal_at_an_extended_send_by_time`
