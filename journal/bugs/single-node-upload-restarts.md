# With one storage node, a short pause discarded an upload

- **Found by:** a tester who did not write the code.
- **How it showed:** The node was paused for 2.7 s when it had 86% of a 21 s upload. The worker began again at offset 0, and was late.
- **Cause:** After a failed probe, the next node was the same one, and every transfer began at offset 0, which deletes the node's bytes.
- **Fix:** A further transfer to a node first asks for its offset.
- **Test:** `test_further_transfer_to_a_node_resumes_at_its_offset` in `tests/storage/test_upload_queue.py`.
