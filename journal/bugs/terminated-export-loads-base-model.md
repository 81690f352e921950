# A terminated export loaded as the untrained model

- **Found by:** a tester who did not write the code.
- **How it showed:** After SIGTERM during the adapter's download, `from_pretrained` loaded the directory
  without an adapter.
- **Cause:** The base model was linked before the adapter was written, and a signal skips the cleanup.
- **Fix:** The tokenizer is written first, then the adapter, and the base model last.
- **Cost:** None.
- **Test:** `tests/operations/test_export.py::test_export_cannot_be_loaded_before_it_has_its_adapter`
