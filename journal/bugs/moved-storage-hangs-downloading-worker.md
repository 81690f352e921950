# A downloading worker never learned a storage node's new address

- **Found by:** a tester who did not write the code.
- **How it showed:** It retried the old URL while another worker finished six rounds.
- **Cause:** Only small requests refreshed the list of nodes; blob reads retried forever without doing so.
- **Fix:** A read that has failed for 3 s asks a coordinator for the nodes and starts again, which also finds nodes
  with new names.
- **Cost:** While a blob is unavailable, each worker that needs it asks a coordinator up to once in 3 s.
- **Test:** `tests/client/test_storage_faults.py::test_download_follows_a_moved_or_replaced_node`
