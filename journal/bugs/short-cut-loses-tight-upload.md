# A cut that was too short to count lost uploads without spare time

- **Found by:** [simulated cuts](../upload-allowances.md#measurements) of all storage hosts.
- **How it showed:** 23 of 600 rounds lost reveals, each after a cut of about 3 s or less.
- **Cause:** Such a cut moved no deadline and gave no grace.
- **Fix:** When a node learns that the log ran without it for over 1 s, it stops the [upload's clock](../upload-clocks.md) for that time, if the upload stopped with the cut. Only the simulator has run this.
- **Test:** `test_upload_without_spare_time_survives_a_short_cut_of_all_nodes` in `tests/client/test_simulated_uploads.py`.
