# A gzipped Parquet file was called corrupt

- **Found by:** a tester who did not write the code.
- **How it showed:** `init` refused `x.parquet.gz` without naming the cause.
- **Cause:** Parquet needs random access, so the file is not decompressed.
- **Fix:** The error says to decompress it, and the manual no longer implies otherwise. Reading it would be a new feature.
- **Failed attempts and wrong guesses:** Not built: refusing the name. Files whose columns are compressed often have it, and are read.
- **Cost:** None.
- **Test:** `tests/corpus/test_readers.py::test_wholly_compressed_parquet_file_is_explained`
