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

## Rules in version 5

The record holds every counted answer with its signature, all answers to the sample and of each penalized
validator, and the slots without a commitment. `hearthline verify` repeats the draws from the seed,
and fails unless the drawn validators signed each measurement, false row, verdict, audit and loss. From round 1 on, it
also derives each key's standing, the screening, the fallback, the excluded auditors and what each audit releases.

It cannot see what only the operator observed: an answer or a reservation that the record omits, and whether a key
reserved after the cutoff. So it does not check which unvetted keys get a vote. Nor does a record say when an audit
opened or a claim expired. `verify` therefore accepts both outcomes for a disputed sample that is waived or whose accusers
are all excluded, and a release without the oldest claims of a key that could have lost them.

`verify` checks:

- the pool's signature on each header, and the hash chain to the pool ID;
- that the seed, capacity, training procedure and scoring rules follow from the round before;
- every commit's signature, and that each reveal matches it and is stamped before the deadline;
- that the drawn validators signed every measurement, sample, audit and step loss;
- the round's fallback, every credit, weight, reward and deferral, and that each vested or forfeited amount has its audit;
- that each penalized validator signed an answer that the others contradict, and lost `slash_percent`;
- that the held-out batches are fresh or listed as reused, and under the published Merkle roots;
- that the accepted updates give exactly the measured previews, the mean and the published model;
- that each audit and sample compared its replays with the committed update.

The last two checks download every accepted or audited update; `--records-only` skips them. From round 1, `verify`
also checks how much each audit vests or releases and that its drawn auditors signed it, the refunds, the budget,
each key's standing, the screening, how long a fallback lasts, and the excluded auditors.
Under each round, `not checked` names what it skipped. Rounds of release 0.1.0 have no signatures, and those of
0.2.0 and 0.3.0 lack the penalized answers and the auditors' draws.
