# A page of large records never loaded

- **Found by:** a review of the code.
- **How it showed:** Through a throttled link, a read of 64 records timed out after 5 s and was repeated unchanged.
- **Cause:** Only the gateway's size error made the page smaller.
- **Fix:** A timeout does too.
- **Cost:** Each such page first costs one timeout.
- **Test:** `tests/replication/test_links.py::test_page_that_exceeds_the_timeout_is_read_in_parts`
