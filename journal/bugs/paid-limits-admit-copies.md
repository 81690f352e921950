# The fix of K22 let more false updates be merged and vest

Version 5 has replaced these limits by [deferred pay](../deferred-pay.md), and their tests have moved. The rest of this file describes version 4.

- **Found by:** the study of that fix, and a tester who did not write the code.
- **How it showed:** After text in a new script was added, copies and buried poison that version 3 rejects got weight 1 and a pending
  reward. In a pool beyond its audit budget, the replay of another round could vest it.
- **Cause:** The wider limits for pay admit updates that no measurement tells from honest ones, and these were treated like any accepted update.
- **Fix:** An update that needs those limits has no weight, unless its round replays it. Every award without weight, which includes
  exact duplicates, has a separate account, and so vests only by its own replay. The record already shows this, so `verify` repeats the rule
  without a new field. Version 4 thus merges nothing that version 3's limits reject.
- **Measured:** `docs/scoring.md`, "New scripts". Seeds 11-18 and 911 were for calibration. On three languages, the 80% of accepted clones
  were no regression: the limits of version 3 accept as many of the same measurements.
- **Wrong guess:** Seed 911 was meant to be new, and had 5 of its first 168 honest updates `harmful`, each directly after an addition.
  That round now pays any divergence under the ceiling, without weight. The calibration runs then paid 1,656 of 1,656 instead of
  1,650, and 7 more of 360 buried poisons.
- **Not built:** The wider limits only for keys that have passed an audit: a large pool's honest keys wait over 100 rounds for it.

## What remains

- The **pending** reward: 29% of clones get one after an addition, against 10% in version 3. Withholding it until the replay would only
  rename it, since honest updates with the same measurements must be paid.
- With over 50,000 pending accounts, such awards share the key's account again, which keeps the bound of K31. That rest is K21.
- A refund is sampled over all of a key's shortfalls. For the up to 2% of a period's claims that still await audits, it can include such an award's.

## Cost

Honest updates without weight need a first audit each: 0.3% on three languages, and up to three quarters in the round after an addition.
Refunds wait for those audits. Eight simulated validators with two replays each needed 261 rounds to vest ten rounds of 200 workers;
274 if 26 awards had no weight, and 315 if 87 had none. For 20,000 workers and 400 validators, half of one round takes 75 rounds of
audits (calculated). If no update has weight, the round pays and leaves the model unchanged, and the reference still advances.

**Tests:** The wider limits and their tests were removed in 4d4390f. `tests/bench/test_mixed_scripts.py::test_copies_get_no_reward_while_the_model_learns_a_script`
and `tests/protocol/test_deferred_pay.py::test_false_update_is_not_merged_and_does_not_vest_by_the_audit_of_another` cover the scenario.
