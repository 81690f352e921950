# Unread responses had no limit

**Found by** a review of the code.

**Symptom.** Each client that stopped reading held a chunk of a record, or a whole page, for 60 s. Only file descriptors bounded
their number. An idle connection also kept its last response for up to an hour.

**Cause.** Only a storage node's blob downloads were counted. aiohttp's connection loop keeps a reference to its last response.

**Fix.** The connection's protocol counts every response that blocks on its socket, on any route and role. Beyond 128 MiB, the one
that has been blocked for the longest is aborted. Connections with a token are exempt. A validator's stream is never
aborted, but further replies are refused while 4 MiB wait on it. A sent body is freed.

**Rejected.** A limit in the coordinator's streaming function: it would miss pages of 1,000 results, which are not streamed.

**Cost.** Not measured. A slow reader may have to retry during a flood.

**Tests.** `test_oldest_unread_responses_are_aborted` and `test_idle_connections_keep_no_response` in
`tests/service/test_http_protocol.py`; `test_stream_holds_few_large_replies_at_once` in `tests/coordinator/test_streams.py`.
