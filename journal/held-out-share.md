# One held-out share per pool

**Problem.** Each segment held out its [lowest hashes up to a token count](corpus.md), 10% by default, while `init` took up to 25%.
So a large addition [ran out of batches first](bugs/added-data-stalls-training.md), and the cut depended on the files of one command.

The test adds 2,000 one-sequence documents at once, and in eight parts, under three secrets:

| Cut of an addition | Held out at once, but public in parts | Held-out share after an `init` with 25% |
|---|---|---|
| By rank (0.4.0) | 12, 10 and 11 of 200 | 10% |
| By the pool's threshold | 0 of 520, 492 and 504 | 25-26% |

**Decision.** `init` still cuts by rank. It needs three batches from few documents, and its record is in every backup, so it is never repeated.
Its intended share goes into its private record, and later segments hold out the hashes below that share of their range. The share is not in the log:
only `add-data` reads it, and that already needs the record.

| Option | Outcome |
|---|---|
| The last held-out hash of `init` as the threshold | Not built: with 30 documents of uneven length, it can be far from the share of tokens. |
| Refuse an addition whose threshold gives under two batches | Not built: it would depend on the secret whether a small addition works. Such an addition is cut by rank, and so is one that gets under half of the share because most of it is public. |
| The threshold in pools of earlier releases too | Rejected: repeating a lost addition of 0.4.0 with 25% would hold out the public hashes from 10% to 25%. Those pools keep the cut by rank, and a test compares its digest with that of 0.4.0. |
| Drop, instead of publish, what is below the threshold but repeats training text | Not built: it discards up to half of the held-out share of templated data. Such a document can change sides. |

**A wrong guess.** The threshold was expected to fix [regrouped additions whose records are lost](bugs/keep-held-out-reuses-disclosed-text.md). It removes only the
5% above. The 154 of 576 sequences of that bug were held out in both groupings, and disclosed by lost rounds. No function of the documents tells which those are:
a small lost segment may have been disclosed whole. That bug's test passed anyway, because the disclosed batch moved to the first two of 117, and 32 are skipped. With the files in reverse order, it still failed.
Only a surviving record of the segment does, so `add-data` now requires a statement instead.

**Cost.** A large addition to a small pool gives up 25% of its text instead of 10%, unless it has `--held-out-percent`.
