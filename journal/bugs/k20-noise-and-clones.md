# K20: the cheapest attackers got pending pay

In version 5, a clone has no weight unless its key is vetted, and a round that cannot test shards [defers](../deferred-pay.md) a newcomer's pay. [No copy got pending pay](../certification-study.md#pay)
after an addition, on mixed scripts or with shards of 768. The test below used to change the text without telling the pool, which no pool can do. It now passes
for `add-data` and for a launch on mixed text, in five rounds each, with partial shards.
The rest of this file describes version 4.

- **Found by:** a review of the code and the journal.
- **How it showed:** A full pool accepted 28% of `noise-unproven`. `clone` was accepted with long shards and on mixed scripts.

## Noise

- **Cause:** A full pool checked 0.22 rows per member, so many updates met no check.
- **Fix:** In version 4, every member checks at least one row of every update. None of 397 attempts was accepted: 144 in a
  full pool, 27 with shards of 768, 130 on three languages and 96 on the novels.
- **Rejected by argument:** Assigning one check per committee lets a colluder or an absent member pass a fifth of the updates.
- **Cost:** capacity; see `k28-evaluations-grow.md`.
- **Test:** `tests/bench/test_study.py::test_noise_with_false_gains_earns_nothing_in_a_full_pool`

Noise with true gains is [another bug](noise-gains-on-new-script.md).

## Clones

A clone declares true gains, so row checks pass it. While the model learns a script, the honest excess is about one standard error.
On three languages, 96 of 120 clones of rounds 1-10 got a pending reward, and 26 weight. With shards of 768, 8 of 24 got the reward, and
none weight. A tester who did not write the code saw 23 of 27 exact copies accepted after a large `add-data`, against 27 before this change. None of
the studies' clones passed its replay.

**Failed attempt.** I recorded every declared gain of 24 honest updates and 18 clones in rounds 1-6 of three seeds. Each statistic, per norm, got a
limit that no pool can know: the lowest honest value of that round, or 2.6 deviations below their mean if that is less.

| Statistic | Clones that pass, of 324 |
|---|---|
| The rules | 324, of which 152 have more than weight 1 |
| Excess | 195 |
| Excess without clipping | 191 |
| Median of the declared gains | 253 |
| Mean of the 3rd to 12th lowest | 170 |
| All four | 91 |

Similarity is no remedy: honest pairs had cosines of up to 0.87, and `clone-disguised` starts at 0.85. Withholding the
reward until a replay would need one for nearly every update of those rounds.

**Test:** Expected to fail: `tests/bench/test_mixed_scripts.py::test_copies_get_no_reward_while_the_model_learns_a_script`
