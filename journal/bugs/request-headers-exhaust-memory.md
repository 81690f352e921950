# Request headers grew a node by 2 GiB in 7 s

**Found by** a tester who did not write the code.

**Symptom.** Each long poll with 960 kB of headers held 1.9 MiB for 30 s after its connection had closed.

**Cause.** aiohttp limits each header but not their total, queues pipelined requests, and does not cancel the handler of a closed
connection. The body of a `GET` stayed in memory too.

**Fix.** `service/http_protocol.py` limits a head, with all pipelined requests, to 16 KiB, and cancels a `GET` when its connection
closes, so the limit on connections bounds the polls. A `GET` with a large or chunked body is refused. The same client now leaves a
coordinator at 95 MiB and a storage node at 102 MiB.

**Rejected.** aiohttp's `handler_cancellation`: a reveal or commit must be decided even if its sender has left.

**Failed attempt.** Closing right after the refusal reset the connection, because its bytes were unread. They are now discarded for 5 s.

**Cost.** Not measured. The class reads private attributes of aiohttp's `RequestHandler`, so an upgrade of aiohttp needs these tests.

**Tests.** `tests/service/test_http_protocol.py`.
