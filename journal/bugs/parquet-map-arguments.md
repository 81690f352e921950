# Parquet maps became lists of pairs

- **Found by:** a tester who did not write the code.
- **How it showed:** Tool arguments were trained as `[["city", "x"]]`.
- **Cause:** That is pyarrow's default conversion.
- **Fix:** Maps are converted to objects; a repeated key invalidates the record.
- **Cost:** None.
- **Test:** `tests/corpus/test_chat.py::test_parquet_map_is_an_object`
