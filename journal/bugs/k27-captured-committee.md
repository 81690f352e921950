# K27: colluders decided a leaf in 1 round of 225

- **Found by:** a review of the code.
- **How it showed:** Calculated for 400 validators with 15% colluders and 5% paused.
- **Cause:** Seven seats with a quorum of four, in 457 committees.
- **Fix:** `init` and `plan` enlarge both until the risk is at most 1 round in 5,000: to nine and five for 400
  validators.
- **Cost:** By calculation, 29% more downloads and a lower capacity. A pool that grows after `init` must raise
  both itself.
- **Test:** `tests/operations/test_plan.py::test_colluders_decide_a_leaf_in_at_most_one_round_of_5000`
