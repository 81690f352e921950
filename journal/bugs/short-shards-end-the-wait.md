# Commitments to short shards ended the wait for honest replays

- **Found by:** the [independent check of certification](../certification-check.md), before the release.
- **How it showed:** In a simulated round with 40 validators, 40 new keys reserved slots, so that the two honest keys' votes were drawn only when the commits closed.
  Six of the new keys committed to 8 sequences and revealed nothing. Both honest updates were undecided, and the round merged nothing. This needed no training and no colluder.
- **Cause:** The wait ended once most auditors of all votes had answered. The short shards' auditors were that majority, and answered at once.
  It works wherever the honest keys' votes occupy under half of the validators.
- **Fix:** A third of each open vote's first auditors must have answered too. Keys that reserved after the cutoff are exempt, since they could extend every round.
  To keep the wait open, absent validators need seven of a vote's nine seats: 0.03% of the votes with 20% absent (calculated).
- **What remains:** Idle reservations still make a covered round wait for a whole replay: 13.7 s instead of 0.3 s in that simulation.
- **Tests:** `test_fast_votes_on_unrevealed_partial_shards_do_not_end_the_wait_for_others` and `test_vote_on_a_late_key_does_not_extend_the_wait` in `tests/protocol/test_colluder_delay.py`.
