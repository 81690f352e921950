# CPU cost of receiving a reveal

The target is 70% of the lower of the disk and link rates: 175 MB/s, or 12 ms per 2.1 MB reveal, on
a 250 MB/s link. The machine was shared, at a load average of 50 to 190 on 32 cores. The same code
measured 88 to 233 MB/s within ten minutes, so consecutive runs could not compare anything. The
table comes from six nodes running side by side and loaded in turn, ten times 100 MB each.

| Variant | CPU per reveal, median | MB/s, median (range) |
|---|---|---|
| First version (48afa80), blocks of 16,384 values | 19.5 ms | 112 (49-187) |
| No sketch and no checksum, as a bound | 15.5 ms | 143 (62-248) |
| Blocks of 65,536 values | 19.2 ms | 118 (66-182) |
| Large blocks, 1 MiB instead of 512 KiB writes | 17.9 ms | 131 (65-205) |
| Large blocks, 1 MiB instead of 256 KiB socket reads | 16.6 ms | 132 (69-188) |
| Large blocks and both | 16.1 ms | 139 (71-204) |

py-spy attributed about half of the main thread to the sketch and checksum, so I expected larger
blocks to gain much. They gained 2%. `perf` then showed the split of the whole process: 40%
interpreter, 30% kernel (12% in lock release and task switches), 15% NumPy, 6% libc and 5% BLAKE3.

Kept: large blocks, which also lower the forgery bound from 2^-46 to 2^-49, and large socket reads.
Larger writes add 3% on top of those and double the buffer of each stalled upload, so they are out.

Result: 95-98% of a 1 Gbit/s link with 40 MB updates, and 41-49% of a 2 Gbit/s link with 2.1 MB
updates. The second misses the target. An idle machine was not measured, and neither was a link
with delay, since the kernel had no netem. At 110 nodes, each receives about 180 reveals and as many
copies per round, which is about 6 CPU seconds even at these rates.

## Roofline, and a second pass

The target machines have 320 MB/s links and 210 MB/s disks, so 70% is 147 MB/s, or 15 ms per 2.2 MB.
One core, with warm caches:

| Work per 2.2 MB reveal | Time |
|---|---|
| Sketch | 0.9-1.1 ms |
| Checksum | 0.9-1.1 ms |
| BLAKE3 | 0.35 ms |
| Four copies: socket, HTTP parser, aligned block, page cache | 0.3 ms each, estimated |
| Total | about 3.5 ms, or 630 MB/s |

The node needs 9-10 ms. The rest is 3,600 Python calls per reveal (one request served, 1.5 sent, six
jobs for threads), and handing over the GIL: NumPy releases it about 220 times per reveal, and `perf`
put 13-19% of the process in futex calls and task switches.

| Change | Effect by itself, two runs at a load average of 57 |
|---|---|
| None | 152, 155 MB per CPU second |
| One `writev` on an open descriptor, and `link` without checks before it | 163, 152 |
| Also cached coefficients and fewer NumPy calls | 164, and 84 in a disturbed run |
| `np.einsum` or one matrix product for the checksum (microbenchmark) | 3 times slower than two dot products |

Neither change is distinguishable from noise. I suspected BLAS threads; there are none at this size.
On an idle machine with a 320 MB/s link, three alternating runs each:

| Update | Before, MB/s | After, MB/s | Peak memory, MiB |
|---|---|---|---|
| 2.2 MB | 167, 211, 240 | 240, 227, 248 | 82-83, then 78-81 |
| 40 MB | 302, 309, 306 | 316, 314, 316 | 100-103, then 78-91 |

So most of the earlier miss was the shared machine. The next step would be a process per core, since
the event loop's thread does 70% of the work. Files over 8 MiB now start their writeback while they
arrive. That should matter only when the disk is about as slow as the link, and was not measured.

## aiohttp

| Its behavior | Change |
|---|---|
| No timeout for a client that stops reading | `TCP_USER_TIMEOUT` of 60 s on every connection |
| With TLS, `FileResponse` reads 16 KiB per call to a thread (asyncio's `sendfile` fallback) | 1 MiB reads; not timed |
| A body that waits is buffered up to 512 KiB and one read | 128 KiB and one read |
