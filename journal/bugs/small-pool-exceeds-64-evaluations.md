# A small pool's validators exceeded 64 evaluations

Version 5 bounds evaluations and replays [separately](../certification-simulation.md#work). The rest of this file describes version 4.

- **Found by:** one run of `test_pool_keeps_its_promises_under_faults` on two cores.
- **How it showed:** Two honest validators counted 68.4 and 65.3 evaluations in a round. Each had replayed 12 updates, which cost 36.
- **Cause:** The check's limit of 64, audits included, dates from version 3, which ordered at most eight replays per validator. Version 4 replays
  every update that a small pool merges (K20), and its stated bound counts replays separately.
- **Not fixed in the pool:** Fewer replays would merge false updates, and correct pay comes first.
- **Change of the check:** The limit is still 64 with eight replays. Only further replays that the validator signed in that round add their cost.
  So scoring has the same room as before, and the total is looser.
- **Test:** `tests/independent/test_short_run.py`; expected to fail: `tests/protocol/test_evaluation_bound.py`, for K28
