# Under open training, a minority of the validators can zero honest updates

- **Found by:** a review of the simulator's checker, before the release. The checker had begun to excuse a divergence that half of the scorers set,
  and a false row with two colluding scorers.
- **How it showed:** Simulated open-training rounds with 15% colluders and 5% paused validators. `falsify_divergences` zeroed honest updates as `harmful`:
  0, 6 and 0 among 200 updates (27 validators, three seeds), 0, 4 and 0 among 300 (40 validators), and 8 among 1,200 (100 validators). Up to 4 allies a round got
  a divergence of 0, and nobody was suspended. `accuse_workers` had all colluders suspended, but still gave 1 or 2 honest updates a false row in 3 of 7 rounds.
- **Cause:** A divergence is now the lower median of its scorers, which four of seven set, and two accusers can make a row false. Before, honest dissent forced a dispute or a review.
  Under replayed training that only defers pay until an audit. Open training has no audit, so a failed test takes pay and weight for good.
- **Fix:** [Contested values go to wider votes](../open-screening.md), and the checker excuses nothing under open training. The fix also showed that vetted keys beyond
  their quota were not screened at all there. Now every update is, and the screening budget limits all slots.
- **Tests:** `tests/protocol/test_open_screening.py`.
