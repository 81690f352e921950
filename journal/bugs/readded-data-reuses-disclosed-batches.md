# Re-added data was scored on disclosed text

- **Found by:** a tester who did not write the code.
- **How it showed:** After `withdraw-data` and `add-data`, 63 of 96 held-out sequences had been disclosed by
  earlier rounds.
- **Cause:** Only training files counted as public.
- **Fix:** A withdrawal stores a lower bound on the segment's unused batches. No document that repeats a
  passage of the others is held out. Without that bound, as after an earlier release's or an interrupted
  withdrawal, all batches count as disclosed.
- **Failed attempts and wrong guesses:** Adding the disclosed batches to the public text would pass a long
  document of which under 75% was disclosed. Counting all batches as disclosed would make re-adding
  impossible.
- **Cost:** If too little private text is left, re-adding needs new documents. Fragments shorter than one
  compared run are not recognized.
- **Test:** `tests/operations/test_data.py::test_batches_of_earlier_rounds_are_not_held_out_again`
