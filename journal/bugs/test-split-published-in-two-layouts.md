# Two more layouts published their test split

- **Found by:** a tester who did not write the code.
- **How it showed:** With only `dataset_infos.json`, or below a card with only `language`, about 190 of 300 test documents were public.
- **Cause:** That name was missing, and a directory above the selected one needed one of a few card keys.
- **Fix:** The same rules identify a data set inside and above the selected directory.
- **Failed attempts and wrong guesses:** Applying the metadata files to plain text too. A tester showed that it skipped `blood-test/*.md`.
- **Cost:** Records named `test` below any README with YAML metadata are skipped and reported.
- **Test:** `tests/corpus/test_readers.py::test_any_card_or_metadata_identifies_a_data_set_of_records`
