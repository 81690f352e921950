# The retry storm of 100,000 workers

A round with 100,000 tiny updates [collapsed](scale-runs.md) without a fault. Every client took a slow answer for a failure, and every reaction needed a new TLS
connection. A busy node serves open connections first and handshakes last, so the probe that should tell busy from dead was the request most likely to fail.

## The feedback loops

| Cause | Change |
|---|---|
| A worker probed its busy node on a second connection, with a timeout of 1 s. | The node writes its state into the reveal's own response every 0.5 s (`storage/progress.py`). Silence is 2 s without a line, the former worst case. |
| aiohttp closes the handshake or connection of a cancelled request. | A handshake that has reached the peer's kernel goes to the next request or into the pool. A response of up to 256 KiB is read and discarded (`client/connector.py`). |
| After two silent nodes, a worker tried another every 0.25 s, for ever. | From the third stalled request on, each doubles the stall timeout. |
| Each validator and storage node probed each slow node through all coordinators, on new connections. | The probe is a call on the existing stream, and callers within 0.2 s share one request. A node that answers anything, or owes only its TLS handshake, is not checked. |
| A long poll that was 1.5 s late moved the worker to a node that was as busy. | The late poll stays open beside its repetition. A late answer lengthens the next poll and its timeout. |
| A redirect leaves no stamp, and the next handshake took 4 s, so timely reveals became late. | An update of up to 128 KiB allows no redirect after send-by. If any redirect gets no connection, the worker returns. |
| Replicas adopted the reveals of a receiver that was 0.5 s late, and repairs began in the burst. | A node with its own backlog repairs nothing, and adopts only if the receiver's port is closed or the log has it as down or slow. |
| With 40 MB and all nodes behind, workers sent each update to three or four of them. | At most two live nodes get it. A duplicate that only saves time is refused by a node over 1 s behind. None is sent once the copies exist. |

Interim `102` responses would have kept the status code of a refusal. I did not try them, because proxies differ in what they do with one. A proxy that buffers
the lines leaves the worker with its probes. A node without the log is still probed, since only requests prove that workers reach it.

## Measurements

`benchmarks.reveal_overload`: 2,000 keys reveal 70 KB within 5 s, 2 s before the deadline, to five TLS nodes on one core. The same core served 100 a second at 9.4 ms
each without one new connection, and once 200 a second, so 400 is two to four times the capacity. A run ends 30 s after the deadline. The machine's load average was 30 to 65.

| Changes, each on top of the previous | Acknowledged | Refused | Last receipt after the deadline, s | Storage CPU per receipt, ms | New connections: storage; coordinator |
|---|---|---|---|---|---|
| None, but copies in batches | 1,346, 1,233 | 0 | not drained | 28.0, 30.6 | 23,680, 22,317; 51, 112 |
| Kept connections | 1,728 | 272 | 22.7 | 17.3 | 12,507; 13 |
| Reports, and the backoff | 1,595 | 405 | 23.5 | 19.5 | 10,610; 19 |
| All | 2,000, 2,000 | 0 | 17.5, 21.5 | 12.2, 14.2 | 7,629, 7,972; 0 |

At 200 a second, one run each:

| Changes, each on top of the previous | Acknowledged | Refused | Last receipt, s | New connections |
|---|---|---|---|---|
| None, but copies in batches | 1,639 | 0 | not drained | 22,124; 73 |
| Kept connections | 1,655 | 0 | not drained | 15,665; 21 |
| Reports, and the backoff | 1,986 | 14 | 14.1 | 4,479; 10 |
| Shared relay probes, longer polls | 2,000 | 0 | -1.7 | 0; 0 |
| Redirects, adoption, repair | 2,000 | 0 | 14.6 | 6,223; 0 |
| Late polls stay open | 2,000 | 0 | 15.9 | 4,558; 0 |
| Optional duplicates | 2,000 | 0 | 22.2 | 7,870; 0 |

The fourth row never left its capacity, which shows how much that varied with the machine's other load. The last four rows therefore do not rank those changes.
In two other runs without the change to redirects, 168 and no reveals were refused. The change for 40 MB has only a count in virtual time.

## Wrong guesses

- That keeping connections would be enough. It saved 30-45% of the handshakes, but one run did not drain and the other refused 272 reveals.
- That the first benchmark measured storage. Its workers shared the nodes' cores, and were the bottleneck.
- That a round which drains loses nothing. Only the traces of the refused reveals showed the redirects.

## Not solved

- An overload still costs 30-50% more CPU per receipt, and four connections per key. While reveals keep arriving, a node reads and stamps them first, so receipts fall to
  20-50 a second and then catch up. A profile has no function above 7%; the reports take 4%.
- A reveal that began by send-by and has no copies then gets one duplicate that no node may refuse. It adds load, but the reveal would otherwise fail with its node.
- `client/connector.py` uses private attributes of aiohttp. The public `connect` does not tell whether it will reuse a connection, so a request would wait for a pending
  handshake beside an idle connection. No public call takes a connection from a cancelled response, and a shielded request would still be sent after its handshake.
- The deadline simulator models probes, and not reports.
