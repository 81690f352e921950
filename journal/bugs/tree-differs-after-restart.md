# `/v1/tree` was 404 on a restarted coordinator

- **Found by:** a tester who did not write the code.
- **How it showed:** Successive reads on three healthy coordinators gave 200, 200 and 404.
- **Cause:** The last final round's tree was only in memory.
- **Fix:** The coordinator's checkpoint holds it, outside the state machine's state.
- **Cost:** A larger checkpoint: four values per leaf and one per validator.
- **Test:** `tests/coordinator/test_availability.py::test_tree_of_the_final_round_survives_a_restart`
