# One pass over a reveal

## The problem

A [full-size round](where-time-goes.md) used twice the CPU time per reveal that its machines had. The goal was a third of 0.4.0's storage CPU time.
**It is missed.** A reveal was hashed, written, read back, hashed again, converted to floats, and read twice more for its copies. Its preview was copied too.

## Results

`python -m benchmarks.storage_throughput DIRECTORY`: CPU ms of three nodes per reveal, with TLS, a handshake and three copies. The rows ran alternately,
three times, on five cores of a machine at a load average of about 30. With 40 MB, add `--update-mb 40 --reveals 1 --clients 1`.

| Version | Reads | 2.2 MB | 40 MB |
|---|---|---|---|
| 0.4.0 | as then: seven; three at 40 MB | 72.5, 69.2, 69.8 | 860, 837, 763 |
| 0.4.0 | one, and no preview | 48.8, 47.9, 50.2 | |
| Now, `--plain` | one, and five of a folded preview | 50.2, 51.5, 54.0 | 510, 533, 573 |
| **Now** | the same | **46.9, 46.7, 45.4** | **447, 447, 443** |

The medians are 0.67 and 0.53 of 0.4.0's. At 2.2 MB, the new path only pays for the preview and its five reads.

## What is left

`perf` of the final path, in ms per reveal with `perf`'s own overhead:

| Part | 2.2 MB | 40 MB | What would lower it |
|---|---|---|---|
| Interpreter and event loop | 19 | 122 | Fewer requests: a reveal has nine. |
| OpenSSL | 11 | 103 | 4 ms are the handshake. These machines' configuration prefers P-384, and X25519 takes 0.5 ms; the product follows that configuration. AES-GCM runs at 2.4 GB/s. |
| Kernel: sockets, page cache, task switches | 11 | 132 | `O_DIRECT`; see below. |
| `memmove` and `malloc` | 5 | 65 | Two of about seven copies per received byte are ours. |
| Kernels: unpacking, checksum, sketch, preview | 4 | 60 | |
| BLAKE3 | 2 | 38 | Each replica and each read verify the digest. |

At 2.2 MB, the rows below the first already exceed the goal. The profile of the interpreter is flat: no function of ours has over 3%.

## Each change

| Change | Gain by itself |
|---|---|
| [Packed updates](packed-updates.md) | See the table above. |
| Bodies reach the HTTP parser in parts of 384 KiB instead of 32 | 50.4, 47.7, 56.2 to 45.8, 47.5, 54.8 ms |
| One integer kernel for checksum and sketch | 2.4-2.9 to 0.84 ms per 2.2 MB, in a microbenchmark. Numba's loops reached 1.6-2.9 ms, since LLVM used 128-bit `pmaddwd` or none; an intrinsic with one 512-element product gets 512 bits. |
| Describing each chunk in the thread that writes it, and linking in the last write | With the two rows above, 50.6 to 49.8 ms in one pair: within the noise. |
| No copy of a preview. A holder derives it when it is asked, and a small one stays in memory. | Not measured alone. It saves one request and 0.15-10.6 MB per reveal, and three nodes can serve a preview instead of two. |
| A copy carries the log entry | Not measured. A replica that adopts a reveal no longer describes it, or sends it to a node that has it. |
| Updates of more than 5 MiB are forwarded while they arrive | Not measured; it needs distant sites. It can save one transfer time, and nothing while copies pause before the deadline. |

I expected the single pass to give most of the gain, as in a prototype without HTTP. Reading back from the page cache and hashing again had cost about 1 ms.
The gain came from fewer bytes instead: fewer reads, and packing.

An early copy follows the growing file, not the socket, so a slow replica never holds back a body. It begins only if the upload should end within 2 s, once per key,
and in half of a peer's slots at most, because its worker can stall it. A replica stores nothing without the trailer, which follows only a verified, timely reveal.

## Tiny updates

With 100,000 updates of 70 KB, a node's event loop needed 15-20 ms per reveal, and the round collapsed. Updates of up to 128 KiB now stay in memory, and those that arrive
during one copy share the next: one request per peer, one thread job and one directory fsync. Every holder answers reads from memory.
With 16 KB and nine single reads (`--update-mb 0.016 --readers 9 --preview-readers 0 --keep-alive --clients 8 --reveals 10`), that took 15.2 to 9.2 ms, in one pair.
The goal was 5. The reads are about 40% of the rest, nearly all inside aiohttp. I wrote a responder that bypassed it, and dropped that unmeasured once validators read in batches.

## Tried, and not kept

| Idea | Result |
|---|---|
| Drop a file's pages 2.5 s after its fsync, so that the page cache reuses them | 0.7 and 1.9 ms per MB, against 1.1 and 0.8 |
| `O_DIRECT` | 0.3 ms per MB, about 3 ms less per reveal. But the summing validator's read would then hit a disk that large updates already fill. |
| One segment file per round | Not built. Scrub, repair, archive and all stored pools rely on one file per digest. |

## The event loop at 40 MB

The loop has 68% of a node's CPU time. Of these points, OpenSSL has 20, the interpreter 16, the kernel 13, `memmove` and `malloc` 10, and BLAKE3 7.
aiofastnet keeps the GIL in OpenSSL on purpose, so TLS can leave the loop only with another transport, which is not built.

| Change | On the three loops, ms per reveal |
|---|---|
| **The thread that writes a buffer also hashes it** | 317, 357, 330 to 317, 300, 283, alternately on a quiet machine. The rate did not rise: 191-230 and 198-215 MB/s. |
| TLS buffers of 16 records, instead of 2 to receive and 4 to send | 230 to 200, and 243 to 277, on a loaded machine. Not kept: the gain is within the noise, and they exceed the memory limits per connection. |

In a later comparison, 0.4.0 with `--previews` and its reads took 92, 87 and 62 ms at 2.2 MB, against 45, 42 and 43. At 40 MB, it took 1,093, 1,060 and 837 ms, against 440, 470 and 493.
The medians are 0.49 and 0.44, and the worst pairs 0.70 and 0.59. The ratios differ from those above because 0.4.0 was slower, not because the present code became faster.
