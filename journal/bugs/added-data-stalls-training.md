# Added text in another script stalled training

- **Found by:** a tester who did not write the code.
- **How it showed:** After 15,000 Cyrillic documents were added, 13 of 14 paid rounds left the model unchanged. Release 0.3.0: 14 of 14.
- **Cause:** Shards draw from all segments at once, but held-out batches were used segment by segment. Updates learn the new script,
  which raises the loss on the earlier text, so the step search refused them.
- **Fix:** From version 4 on, batches are drawn from all segments in proportion to their training sequences (stride scheduling).
  The round's seed decides which of them supply the slice and the step. Three things had relied on one order of all batches:
  - A restore now skips, of each segment, the most that the lost rounds can have used. The fixed ratios bound that. Without a record
    of changes, the state keeps the lost rounds' count, and applies it to each segment that is added later. The manifest
    keeps the restore point, because the bounds of two restores can exceed one bound for all their rounds.
  - `withdraw-data` reads the segment's count of unused batches, instead of deriving it from the rounds that are left.
  - `verify` reads earlier records until it has the last batch of each segment that the round uses.

  | Added documents | Share of the training text | Rounds with step 0 |
  |---|---|---|
  | 0 | | 0 of 24 |
  | 500 | 8% | 1 of 24 |
  | 2,200 | 28% | 0 of 24 |
  | 15,000 | 73% | 2 of 14 (the tester's script), 1 of 21 |

- **A second cause:** Three longer runs then ended 20 rounds after the addition. The evaluation set has only the first
  text, whose loss rose from 1.8 to as much as 7.2, and was not back after `plateau_rounds`. An addition now defers that rule.
- **Failed attempts and wrong guesses:**
  - Weights by held-out batches let no segment run out before an earlier one. They gave step 0 in 2 of 19 rounds, but in 12 of 16
    with `--held-out-percent 1`, where weights by training sequences gave 3 of 21 and 1 of 21.
  - A step was expected to need batches of several segments. One batch of a random segment sufficed.
  - The first restore rule did not advance the counts of segments that only an earlier restore knew. Random histories showed the reuse.
- **Cost:** A segment that was added after the backup loses up to all batches of the lost rounds, beside what the others lose. After
  `--keep-held-out`, every later segment loses its share of them. A round with commits but no reveal uses a step batch.
- **A third cause:** A segment whose batches were used up was trained on, but not scored. With `--held-out-percent 1`, the added batches
  lasted 19 rounds, of which 2 took step 0. Of the next 25 rounds, 10 did, and `rate_factor` fell to its minimum. With the default
  share, the tester's pool would have got there after about 190 rounds. Weights by held-out batches were worse (above). Version 5 does two things:
  - Additions hold out [the share of `init`](../held-out-share.md), so they outlast the earlier segments.
  - For every other case, the pool stops when the latest segments with a third of the training sequences have no batches. The forecast counts
    the draws up to that point exactly. The earlier batches then wait for an addition or a withdrawal, even if the added text is like the earlier text,
    which the state machine cannot tell. A third is the limit of [small segments](small-segments-zero-honest-updates.md); the harm was measured only at 73%.
  - Not built: leaving such a segment out of the shards. The model would forget it in paid rounds that the operator did not ask for.
  - Limit: any addition resumes the pool until its own batches are used up, even a small one of other text.
- **Tests:** `tests/protocol/test_batch_usage.py`, `tests/coordinator/test_lost_batches.py`,
  `tests/operations/test_data.py::test_batches_of_concurrent_segments_are_verified_and_counted`
