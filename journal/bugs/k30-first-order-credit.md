# K30: credit is a first-order estimate (open)

- **Found by:** a tester who did not write the code.
- **How it showed:** Its rank correlation with the loss drop of an update applied whole and alone was
  0.10-0.37.
- **Cause:** At the size at which 24 updates are merged (tiny model, rounds 1-4, one seed), the correlation
  was 0.98, 1.00, 0.96 and 0.96 on the held-out data, and 0.96, 0.96, 0.66 and 0.77 on 2,048 other sequences.
  So the sample of text, and not curvature, seems to limit it. The target is 0.7.
- **Fix:** None yet.
- **Test:** Expected to fail:
  `tests/bench/test_open_scoring_bugs.py::test_credit_follows_the_loss_drop_at_the_merged_size`
