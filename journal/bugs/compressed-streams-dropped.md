# Later xz and bzip2 streams were dropped

- **Found by:** a tester who did not write the code.
- **How it showed:** Text after zero padding between two streams was missing, without a message.
- **Cause:** `lzma.open` and `bz2.open` take anything that does not start a valid stream for trailing data, and
  ignore it.
- **Fix:** A small reader skips zeros between streams, and refuses other bytes.
- **Cost:** A file with trailing garbage is now refused.
- **Test:** `tests/corpus/test_readers.py::test_later_compressed_streams_are_never_dropped`
