# `export --push` deleted the owner's files, and published to a public repository

- **Found by:** a tester who did not write the code.
- **How it showed:** A second push deleted `eval_results.json`. A first push to an empty public repository gave no note.
- **Cause:** A push deleted by suffix, and did not read an existing repository's visibility.
- **Fix:** The marker file lists what a push wrote. The next one deletes only those files, and refuses to overwrite any other. After a marker of 0.5.0, it goes by the names that an export can have. A first push refuses a public repository.
- **Test:** `tests/operations/test_hub_push.py`
