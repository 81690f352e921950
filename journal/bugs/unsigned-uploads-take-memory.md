# Each unsigned upload briefly took 0.25 MiB

- **Found by:** a tester who did not write the code.
- **How it showed:** 2,000 simultaneous unsigned uploads added 412-550 MiB to a storage node.
- **Cause:** The event loop reads up to 256 KiB of every socket before any handler can refuse its request.
- **Failed attempt:** As an `asyncio.BufferedProtocol`, the server read 16 KiB of a new request, paused the socket until the
  handler started, and discarded a refused body on arrival. For 1,000 refused bodies of 200 kB, the added memory fell from 198
  to 25 MiB, and under TLS from 240 to 53 MiB. Receiving 1 GB under TLS took 1.49-1.73 s of CPU instead of 1.36-1.40 s.
- **Why it was dropped:** In one run of the storage tests, `test_bytes_that_a_paused_node_received_in_time_are_timely` lost a
  timely reveal under TLS, a test of a paused node saw a deadline move, and a test hung, apparently the burst of reveals under
  TLS. All three passed in one run without the change, under another load. The cause was not found, and a lost reveal is worse
  than this memory.
- **Fix:** The read that brings a body over 32 KiB also checks its head. Bodies without a signature or token share 8 MiB until their handlers
  start, and further ones are refused and freed within that read. Signed uploads are read exactly as before.
- **Second cause:** aiohttp buffered one read of every refused body before it discarded them, and an idle connection kept an unread body.
  With the first part alone, 1,000 oversized commits still added 69 MiB. Both are now discarded on arrival.
- **Regression:** The coordinators sign the log archive's writes in another header, so they first counted as unsigned, and a flood could have held a round. Found by reading.
- **Second regression:** The limit of pipelined bytes skipped the first queued request, even behind a running one. Sixty idle connections, each with a body
  behind a long poll, held the whole 8 MiB, so uplink probes and item requests over 32 KiB were refused. With one replayed signed head, 500 such connections
  held 324 MiB. A body that arrives before its client can have the previous response now counts as pipelined (`tests/service/test_http_protocol.py`).
- **Cost:** One more signature check for an upload whose first read is large; not timed.
- **Limit:** Anybody can sign with a new key. Such uploads count against the limits of unchecked reveals and of the admission queue instead.
- **Test:** `tests/storage/test_unsigned_uploads.py`
