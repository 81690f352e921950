# Files named `heldout`, and records whose `split` is `test`, are published

- **Found by:** a tester who did not write the code.
- **How it showed:** Both became training text, with at most a count.
- **Cause:** Only file names were read as splits, and only those for test and validation.
- **Fix:** One pattern covers both, with `heldout` and `holdout`. A record is left out, and counted, if its `split`, `data_split` or `partition` matches. `watch --evaluate` publishes nothing, and still reads it.
- **Test:** `tests/corpus/test_split_files.py`.
