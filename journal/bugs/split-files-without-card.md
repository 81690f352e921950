# Test and validation files were published unless their directory had a card

- **Found by:** a tester who did not write the code.
- **How it showed:** Of `train.jsonl`, `valid.jsonl` and `test.jsonl`, about 150 of 200 records of each of the last two were public.
- **Cause:** Split names applied only below a card or a metadata file. Several earlier fixes had each added a way to recognize one.
- **Fix:** Split names apply in every directory with records, and in every directory with a `train` file. A `.txt` file or its directory also counts if its whole name is a split's.
  A named path is skipped beside a named `train` path, since a shell turns `data/*` into such a list.
- **Not built:** Applying the names to all text. That skips `blood-test.md` and the tests of a source tree.
- **Cost:** `blood-test.csv` in a directory is skipped too. The report names it, and naming it alone publishes it.
- **Test:** `tests/corpus/test_split_files.py`
