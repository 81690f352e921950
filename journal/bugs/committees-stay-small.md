# A pool that gained validators kept its small committees

- **Found by:** a review of the code.
- **How it showed:** With 400 validators and the seven seats of a small pool, 15% colluders decide a leaf in [1 round of 225](k27-captured-committee.md) instead of 5,000.
- **Cause:** Only `init` fitted `committee_size` and `quorum_size` to the validators.
- **Fix:** Each opening fits them, with the operator's values as the minimum, and `verify` requires that. A `committee_size` below the default is a deliberate choice, and is kept.
- **Its cost:** Committees have nine seats from 70 validators on, which by calculation means 29% more downloads. That includes a benchmark that set seven seats.
- **What remains:** A pool that began with fewer than six validators still refuses further keys until `quorum_size` is raised, since a new validator that does not run yet could stop it.
- **Test:** `tests/protocol/test_committee_sizes.py`.
