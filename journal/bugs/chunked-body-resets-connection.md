# A chunked body within its limit was reset

- **Found by:** a tester who did not write the code.
- **How it showed:** 10 of 10 requests with 500 kB in chunks of 64 KiB ended without a response.
- **Cause:** Received bytes outside a body count toward the head's limit, and aiohttp's paused parser holds chunks back.
- **Fix:** The limit is checked once the parser has resumed.
- **Cost:** None. The framing still counts, so a body of over about 2,000 chunks is refused.
- **Test:** `tests/service/test_http_protocol.py::test_unparsed_chunks_do_not_count_as_a_head_but_the_next_head_does`
