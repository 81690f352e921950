# In an upgraded pool, a further job trains on the first job's held-out conversations

- **Found by:** a tester who did not write the code.
- **How it showed:** With conversations that combine a few phrases, job 2 published 73 and 103 of job 1's 384 held-out sequences.
- **Cause:** Records before 0.5.0 do not say which documents were held out, and n-grams miss a document that only recombines public ones.
- **Fix:** For such a record, each conversation is compared whole with the rows of the held-out file and of the training file. Plain text is cut into rows, so it still relies on n-grams.
- **Test:** `tests/corpus/test_builder.py::test_whole_conversations_are_found_in_the_stored_rows`.
