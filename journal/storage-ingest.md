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
