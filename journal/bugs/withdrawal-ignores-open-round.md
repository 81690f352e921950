# A withdrawal ignored the open round

- **Found by:** a tester who did not write the code.
- **How it showed:** After `withdraw-data` in a commit window and `add-data` of the same file, 7 or 8 of 96
  held-out sequences were already public.
- **Cause:** The round that was open took its batches later, but they were counted as unused.
- **Fix:** The batches of every round that is open during the command count as disclosed, with that round's own
  `gradient_batch_count`. `add-data` first waits for such a round, since it would otherwise publish those batches
  as training text.
- **Cost:** `add-data` can wait for one round after a withdrawal.
- **Test:** `tests/operations/test_data.py::test_open_round_keeps_its_batches_of_a_withdrawn_segment`
