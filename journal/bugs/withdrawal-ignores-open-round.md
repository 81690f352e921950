# A withdrawal ignored the open round

- **Found by:** a tester who did not write the code.
- **How it showed:** After `withdraw-data` in a commit window and `add-data` of the same file, 7 or 8 of 96
  held-out sequences were already public.
- **Cause:** The round that was open took its batches later, but they were counted as unused.
- **Fix:** The batches of every round that is open during the command count as disclosed, with that round's own
  `gradient_batch_count`. While it is open, `add-data` also keeps them out of the training text.
- **Failed attempts and wrong guesses:** `add-data` first waited for the open round. An earlier tester's script
  then timed out.
- **Cost:** The documents of about one round's batches are dropped if they are added again during that round.
- **Test:** `tests/operations/test_data.py::test_open_round_keeps_its_batches_of_a_withdrawn_segment`
