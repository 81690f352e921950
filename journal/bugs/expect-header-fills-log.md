# A request of 39 bytes wrote 1.5 kB to the log

**Found by** a tester who did not write the code.

**Symptom.** `Expect:` with the byte 0xff got status 500, and logged a traceback.

**Cause.** aiohttp handles `Expect` before any middleware, and could not encode its own error.

**Fix.** The header is checked before aiohttp's handler. Malformed HTTP, an invalid `Range`, and a stream's call of `/v1/commits`
now get a `malformed` refusal too, and storage nodes name the protocol and the pool in their responses.

**Cost.** Not measured; one header lookup per request.

**Test.** `test_invalid_head_is_refused_without_a_log_line` in `tests/service/test_http_protocol.py`.
