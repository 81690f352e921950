# Two concurrent requests of one reveal stopped a node's confirmations

- **Found by:** a tester who did not write the code, as a regression of [waiting for unread bytes](retry-replaces-unread-reveal.md).
- **How it showed:** One reveal was sent on two connections to each of two nodes. A reveal 10 s late got a receipt, and the round was still open after 80 s.
- **Cause:** The second request waited for the first one's body even after that had ended inside a chunk, and the node confirmed no deadline meanwhile.
- **Fix:** Only bodies that are still being read count.
- **Cost:** None.
- **Test:** `tests/storage/test_ingress.py::test_retry_does_not_wait_for_a_body_that_ended_inside_a_chunk`
