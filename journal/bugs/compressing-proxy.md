# No worker could train behind a compressing proxy

**Found by** a tester who did not write the code.

**Symptom.** With `gzip on` in nginx, workers repeated "the response has None bytes, expected 2048".

**Cause.** aiohttp offers gzip by default, and the client requires the `Content-Length` of rows.

**Fix.** Every session sends `Accept-Encoding: identity`. All tests behind nginx now run with compression enabled.

**Cost.** Not measured. A proxy no longer compresses JSON for these clients either.

**Test.** `test_rows_pass_a_proxy_that_compresses_responses` in `tests/storage/test_reverse_proxy.py`.
