# Moves between busy nodes lost most reveals of a load that the links could carry

- **Found by:** a tester who did not write the code, with three links of 24 Mbit/s.
- **How it showed:** 150 standard clients began updates of 870 kB when the window opened, which needed 73% of the links. 78-100 were refused as late; plain requests lost none.
- **Cause:** A node redirected any reveal behind 1 s of work, even if its peers were as busy, and the refused bytes still filled the link. The lower rate then made each client compare a second node: 616 transfers for 150 reveals.
- **Fix:** Redirects and hand-offs are deleted. A node queues bodies with `Expect: 100-continue`, and a client stays while its [upload's clock](../upload-clocks.md) is stopped. None of the 150 is lost.
- **Test:** `tests/storage/test_upload_queue.py`, and `test_client_stays_past_send_by_at_a_node_that_credits_the_delay` in `tests/storage/test_reveal_client.py`.
