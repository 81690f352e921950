# A storage node that stops at one core

## The problem

With a site lost, storage processes levelled off at 0.8-1.1 cores, with their loops 56-78% busy and their machines 20-50% idle. Reveals then waited 11 s for their copies.
The aim was a node that carries clearly more. **It carries a fifth more. TLS is still on the event loop.**

One node under 48 clients shows the same limit on five cores: `python -m benchmarks.storage_throughput DIRECTORY --keep-alive --receivers 1 --clients 48 --reveals 2`.
The directory was an ext4 image in memory. The machine's load average was 25-60, and equal code varied by a third within minutes.
So the versions ran as live clusters side by side, and took turns for each phase of two or three seconds.

## Roofline

A 2.2 MB update has 1.54 MB when packed. With three copies, one read and five reads of its preview, 10 MB pass through TLS on the three nodes.

| Work per reveal | ms | On a loop |
|---|---|---|
| AES-GCM, at 3.5 GB/s | 2.9 | yes |
| Socket calls, at about 0.4 ms per MB in `perf` | 4 | yes |
| BLAKE3, four times | 0.9 | yes |
| Unpacking, checksum, sketch, preview | 1.5 | no |
| Three writes and six `fsync` calls, estimated | 3 | no |
| Total | 12 | 8 |

The nodes needed about 40 ms, 25 of them on their loops. `perf` put 31% in the interpreter, and 14% in task switches and wake-ups.

## Hand-overs of the GIL

A thread that returns from a system call, a NumPy call or a kernel takes the GIL back from the loop, which then stands still for two wake-ups. I counted about 100 of these per reveal in the code.
The loop's own calls that release the GIL cost nothing by themselves.

| Change, in this order | Context switches per reveal |
|---|---|
| None | 284 |
| Each kernel gets all blocks of a write in one call, and the NumPy calls between them are inside the kernels | 199 |
| A file of up to 2 MiB gets one write, not two | 141 |

The larger buffers then cost page faults: 5.7% of the receiver's samples. One copy fewer, and a higher threshold for glibc's `mmap`, left 3.6%.
At most 128 files defer their write, since a reveal that waits for the log would otherwise hold four times the memory.

| Medians (ranges) of seven phases | CPU ms per reveal | On the loops | MB/s |
|---|---|---|---|
| 0.5.0 | 39 (36-43) | 24 | 97 (94-107) |
| 5f9651c1, with version 6's queue | 41 (36-47) | 25 | 93 (88-105) |
| **Now** | **35 (29-49)** | 23 | **115 (90-140)** |
| An earlier pair: 5f9651c1, and 18917a9b | 40, 34 | 25, 23 | 94, 114 |

The receiver's loop now runs in 86% of the samples. My first comparison showed 90 and 125 MB/s, but its runs were consecutive, and I had to retract it.
The gain is confined to a saturated node. These CPU ms per reveal, medians of five phases, differ by less than their ranges:

| Load on three receivers | 0.5.0 | 5f9651c1 | Now |
|---|---|---|---|
| 2.2 MB, four clients each, with handshakes | 45 | 48 | 49 |
| 70 kB, nine reads | 7.7 | 8.2 | 8.8 |
| 40 MB | 418 | 449 | 423 |

`storage_burst --nodes 3 --workers 400 --early-workers 50 --burst-s 12 --readers 1 --voters 2 --processes 3`, whose clients share the five cores, shows no difference either.
A node needed 8.1, 9.0 and 8.9 CPU seconds before, and 8.0, 8.3 and 9.0 with only this entry's changes. On the shared disk, two runs of the whole new version sealed after 1.6 and 0.3 s, against 0.03.
In memory, all three versions sealed within 0.3 s.

## The receive window of a copy

`python -m benchmarks.unequal_sites DIRECTORY --nodes 3 --quota 8 --workers 330 --burst-s 12 --readers 1 --trace-s=-100` has 80 ms between three nodes, Linux's default buffers and BBR.
A copy took three round trips, and a few took seconds. `ss` showed the warm connections limited by the receiver's window for 15-41% of their time.
BBR seems to take the small first window for the link's rate, and then raises its estimate slowly. A node now enlarges the buffer for a peer's warm-up, a copy and a sum, as it did for a worker.

| Two alternating runs each | Median copy in mid-burst, ms | Slowest copy, ms | Acknowledgement, p99, s |
|---|---|---|---|
| Before | 255, 270 | 2,495, 2,195 | 1.35, 1.95 |
| After | 134, 133 | 468, 468 | 0.63, 0.67 |

Those runs enlarged every buffer to two updates. The product limits it to 10 ms of `storage_bytes_per_s`, since a slow link must be able to pause its copies; one run with that limit gave 136 ms.
The large test machines already start with buffers of 4 MB, so they should gain little.

Ten slots now carry about 75 copies a second to a distant peer, above what one loop can send, so their number stays. The queue for bodies admits at least 68 at 300 MB/s.
Its extra round trip is to a worker's home, which is near: the median body took 5-22 ms.

## Tried, and not kept

| Idea | Result |
|---|---|
| Copies sent by threads, on blocking TLS sockets that release the GIL (a prototype of 15 lines) | Loops 24.4 to 20.1 ms, but 35.7 to 37.2 ms in all, and 114 to 116 MB/s. It would also need its own proxies, routes, pacing and cancellation. |
| Chunks and batches of 2 MiB | 117 to 119 MB/s. I had expected the per-chunk Python code to matter. |
| TLS buffers of 16 records, with fewer garbage collections | 117 to 125 MB/s, but they exceed the memory limits per connection. Fewer collections alone: 114 to 109. |
| Those buffers, or `TCP_CORK`, for reads | 36% fewer packets on loopback, and no less CPU time. Over 80 ms, packets already average 55 of 60 kB. |
| A switch interval of 5 ms | The same number of context switches |
| A large receive buffer for a client's reads | Raw TCP over 80 ms: 527 to 200 ms on a new connection, but 109 to 124 ms on a warm one. Readers warm theirs. |
| Kernel TLS | These kernels lack it. |

## What stands in the way

The saturated receiver's loop spends 40% in the interpreter, 18% in OpenSSL, 17% in socket calls and 8% in `memmove` and `malloc`. No function of ours has over 2% of it.
aiofastnet keeps the GIL during TLS, and Python's `ssl` releases it once per record of 16 KiB that it reads. A second core for TLS therefore needs a transport with threads of its own.

The node that held the seal of a 27-machine run moved 80 MB/s with one core, and healthy ones 200-250. Its tunnel was as much slower, and its profile had the usual shape.
No saving here covers a factor of three, so such a node has to get less work.
