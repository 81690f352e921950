# Concurrent requests of one reveal took quadratic time

- **Found by:** a tester who did not write the code, as a regression of [waiting for unread bytes](retry-replaces-unread-reveal.md).
- **How it showed:** One key sent 3,000 request heads before the deadline. The node used 108 s of CPU time, and a reveal 10 s late got a receipt.
- **Cause:** Every waiting request polled each of its predecessors in turn, and did so before the limit of 64 requests per reveal.
- **Fix:** Requests queue for a lock per upload, within that limit, and each waits for one body. The node then used 1.5 s.
- **Failed attempts and wrong guesses:** The limit alone passed the tester's script, but leaves 2,000 waits for each further key.
- **Cost:** None.
- **Test:** `tests/storage/test_ingress.py::test_each_concurrent_request_waits_for_one_predecessor`
