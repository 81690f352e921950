# A checkpoint over 1 GB stopped every coordinator's ledger

- **Found by:** a tester who did not write the code.
- **How it showed:** `cannot write the database; retrying: string or blob too big`, also after a restart. In simulation, 120,000 keys reached that size in 90-200 rounds.
- **Cause:** The checkpoint was one SQLite value, in the ledger's transaction, and the state grew with every unaudited round.
- **Fix:** The bytes beyond SQLite's limit are stored in chunks. A smaller checkpoint keeps its format, so that an operator can still go back to finish a round. The state now [levels off](../state-size.md).
- **A pool that is stuck:** Its last round is final in the log, but not in the database, and version 6 cannot replay a round of version 5.
  The commit "Store the part of a checkpoint beyond SQLite's value limit in chunks" still runs version 5. Such a pool stores that round with it, and is then upgraded.
- **Tests:** `tests/coordinator/test_large_checkpoints.py` and `tests/protocol/test_state_size.py`.
