# K20: a small pool merged a false update

- **Found by:** a tester who did not write the code.
- **How it showed:** With the shard that `init` chooses, nothing was replayed in its round.
- **Cause:** In-round audits opened only if they fitted the reveal window, and weights were fixed at the
  deadline. `init` also lowered the budget to two workers.
- **Fix:** In version 4, a pool with at most `committee_size` validators opens them regardless, and its leaves
  wait, up to a timeout. `init` sizes the budget for 12 workers. Validators replay until the merge phase.
  Extra commitments and rejected reveals could still use up that budget, so any accepted update without an audit now gets
  one when the last leaf locks, if a second budget covers them.
- **Failed attempts and wrong guesses:** Shards short enough for the reveal window would leave most of the
  commit window unused. Waiting in large pools would let silent colluders set the round time.
- **Cost:** A round with 12 workers takes about eight replays after the commit deadline, and twelve with one
  of three validators absent. Extra keys can double that. Replays may compete with scoring in a large pool.
- **Test:** `tests/protocol/test_replayed_rounds.py`,
  `tests/protocol/test_audits.py::test_small_pool_merges_no_false_update_however_long_its_replays_take`

Three validators and 12 workers, one of them false, ran as separate processes on 32 idle AMD EPYC cores. The windows were a twelfth of the
defaults, 35 s and 10 s, and `init` chose the shard (1,392 sequences) and the replays. In the second round, 30 extra keys
committed, and 15 of them revealed rejected files. Three alternating runs each:

| | 0.3.0 | Now |
|---|---|---|
| Rounds that merged the false update | 6 of 6 | 0 of 6 |
| Replayed updates | 0-1 | 12 |
| First round, in seconds | 45.3, 45.3, 45.3 | 65.3, 64.1, 68.2 |
| Round with extra keys | 45.3, 45.3, 45.3 | 63.7, 64.1, 73.1 |
