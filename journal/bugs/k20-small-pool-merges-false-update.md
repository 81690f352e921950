# K20: a small pool merged a false update

- **Found by:** a tester who did not write the code.
- **How it showed:** With the shard that `init` chooses, nothing was replayed in its round.
- **Cause:** In-round audits opened only if they fitted the reveal window, and weights were fixed at the
  deadline. `init` also lowered the budget to two workers.
- **Fix:** In version 4, a pool with at most `committee_size` validators opens them regardless, and its leaves
  wait, up to a timeout. `init` sizes the budget for 12 workers. Validators replay until the merge phase.
- **Failed attempts and wrong guesses:** Shards short enough for the reveal window would leave most of the
  commit window unused. Waiting in large pools would let silent colluders set the round time.
- **Cost:** A round with 12 workers takes about eight replays after the commit deadline, and twelve with one
  of three validators absent; not measured on real nodes. Replays may compete with scoring in a large pool.
- **Test:**
  `tests/protocol/test_audits.py::test_small_pool_merges_no_false_update_however_long_its_replays_take`
