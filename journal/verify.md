# Streaming verification

**Problem.** A full round has 20,000 updates of 2.2 MB. `verify` must add 44 GB without holding it.

Each of several tasks downloads 32 MiB of updates, then adds them in a thread with the validators'
own sum function. `benchmarks/verify_throughput.py` (commit 2b7f596) measures that stage against one storage node on
loopback, with 500 distinct updates in its page cache, and checks the sum. The 32-core AMD EPYC
machine was shared, at a load average of about 130.

| Concurrent fetches | Updates | Seconds (alternating runs) | CPU-seconds | Peak memory |
|---|---|---|---|---|
| 1 | 3,000 | 13.9, 16.3, 12.2 | 8.9-10.5 | 126 MiB |
| 8 (chosen) | 3,000 | 8.4, 8.0, 6.7 | 8.1-9.6 | 505 MiB |
| 8 | 20,000 | 78.3 | 108 | 488 MiB |

That is 4.5 Gbit/s or more, so an auditor's link is the limit, and nothing further was tried.

**Export.** On pythia-14m the exported adapter's logits differ from the validators' by up to 0.0066,
which looked like a bug. The unmodified base model's float32 logits differ from its float64 logits by
0.0099 on similar text, so this is that model's rounding error.
