# One stamp per reveal, and three copies before its receipt

0.1.0 deducted a node's own delays from a reveal's arrival time. That took a stoppable clock per
upload, `FIONREAD`, `TCP_INFO`, stall reports and an adaptive upload queue. Two of these did not work
under TLS, and the queue was a hole: its wait was credited before any byte of the body, so with 2,600
queued uploads a body that was 5 s late got paid.

## The stamp

A node now reads its clock once, after the last byte. So nothing may wait before that byte:

| Was before or during the body | Now |
|---|---|
| The coordinator's check | Runs beside the body, and interrupts it only to refuse or to return a receipt |
| The upload queue | Deleted |
| Sketch and checksum | Computed from the file afterwards, in a thread, beside the copies |

The clock is an upper bound of the log's: the timestamp of an entry, plus the time since the node
sent it. A late upload is answered only at the seal, because another node may still log the same
reveal; it is never copied. With 2,600 concurrent mismatched uploads under TLS, 0 of 420 late reveals
were accepted.

The price is that a saturated node makes timely reveals late. In that flood, 15 of 360 honest reveals
were refused, all sent in the last 3 s, which is after the send-by time.

| Rejected | Why |
|---|---|
| Keep the monotonic arrival time, and convert it later with a tighter bound | Pool time stands still in an outage and steps back at a failover, so this backdates late reveals. |
| The least of the last 16 bounds | Sixteen slow appends during a failover evicted the tight one. The tightest is kept now, and ages by the drift allowance. |
| Refuse whenever the node is behind | Slow senders could make every node refuse. The refusal is advisory (`may_redirect`), and a client accepts four. |
| Refuse at 4,096 incomplete uploads unless one is 30 s old | I kept this from 0.1.0. The independent check filled the table with one byte per key, and an honest key was refused 54 of 54 times. Now only abandoned uploads count, and they evict each other. |

## Copies

Two copies at the receipt lost 7 of 43 updates when two disks were wiped. All three are fsynced first
now. The sender pushes them: a pull needed two requests, and a side channel to show progress.

With three copies, one fault needs no repair during the burst, so repairs wait for the commit window
unless a second node fails. My first version gave up on the third copy after 0.6 s when no substitute
existed, which left a pool of three with two copies after one slow fsync. It now waits
`storage_timeout_ms`, and repairs the missing copy as soon as that node responds.

A removed node's token is revoked, so it hands over through the public route that restores recorded
blobs. A `draining` flag would have been simpler, but the documented procedure would then have lost
data silently.

## Hedging

Coordinator and storage clients share one engine, with one backoff. Three moving averages and two
hedge limits became constant stall timeouts and a token budget. Unlike gRPC's throttling, a hedge
that wins gets its token back: otherwise one paused node would use up the budget of a busy client.

## The sketch

Audits need distances, which the sign bits of 0.1.0 cannot resolve. Coefficients are a column factor
times a row factor, so that 16 outputs are one matrix product. The worst case is a difference on the
four corners of a rectangle. Share of 200,000 draws that estimate under a third of its size:

| Factors | One value differs | Rectangle |
|---|---|---|
| Magnitude 64 to 127 (my first choice) | 0 | 1.1% |
| Odd, up to 127 | 0.03% | 0.3% |

Products of 16 rows made OpenBLAS start threads, and 40 MB cost 0.37 CPU-seconds instead of 0.06.
They have 4 rows now.
