# A briefly paused storage node serves a replaced mean after finality

- **Found by:** a tester who did not write the code.
- **How it showed:** A node that was paused from a round's first mean until finality kept serving that mean. The standard worker noticed by the digest, and downloaded the model.
- **Cause:** The node inferred the final mean from the last status that it happened to see.
- **Fix:** The state records the final round's mean, and the status names it as `final_mean`. A node keeps no mean of its own.
- **Test:** `tests/storage/test_means.py::test_node_that_was_paused_while_the_mean_was_replaced_serves_the_final_one`.
