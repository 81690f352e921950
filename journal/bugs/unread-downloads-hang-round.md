# Unread downloads blocked all reads of a storage node

**Found by** a tester who did not write the code.

**Symptom.** With 1,280 unread downloads per node, validators waited 20 s for a first byte, timed out after 15 s, and the round hung.

**Cause.** No read started while 256 responses held a 512 KiB buffer, and the oldest was aborted only after 5 s.

**Fix.** A response that gets no buffer does not wait: it reads and sends 16 KiB at a time. Under the same attack, the round ends
15 s after the commit; the tester measured 14 s without it.

**Rejected.** A shorter timeout: more than 256 honest, slow downloads would abort each other. Priority for validators: workers need
their models and rows too.

**Memory.** Commit 506be38 had raised a test's limit per unread TLS response from 300 to 500 kB, and a2b0cc8 had removed the limit of
0.7 updates for a whole round. Both limits are back. The second needed no change. For the first, a smaller send buffer was
not enough. Two runs each, in kB per response:

| TLS records to send, to receive | Small chunk | kB |
|---|---|---|
| 8, 16 | 32 KiB | 415, 461 |
| 2, 16 | 16 KiB | 343, 355 |
| 4, 4 | 32 KiB | 310, 320 |
| 4, 4 | 16 KiB | 271, 277 |
| **2, 2** | **16 KiB** | **239, 244** |

Small buffers [make reveals late](k7-busy-node-delays-reveals.md) on a busy machine. The send buffer now has four records.

**Cost.** `benchmarks.storage_throughput` with 10 MB updates took 197, 212 and 207 CPU ms per reveal with the smaller TLS buffers, and
198, 203 and 196 without, in alternating runs on a shared machine. Not measured: beyond 256 concurrent downloads, chunks cost more CPU time, and
each one from the object store is a request of its own.

**Tests.** `test_no_read_waits_for_the_timeout_of_unread_responses` and
`test_unread_responses_hold_bounded_memory_and_block_no_reader` in `tests/storage/test_reads.py`.
