# Without PEFT, an adapter export loaded as the untrained base

- **Found by:** a tester who did not write the code.
- **How it showed:** The documented call gave the logits of the base model, without a warning.
- **Cause:** The base model's files were linked beside the adapter, and transformers ignores `adapter_config.json`
  unless PEFT is installed.
- **Fix:** They are only in `base/`, which the adapter names by a path that includes their digest
  ([options](../exports.md)).
- **Cost:** A moved adapter needs the explicit PEFT call, and exporting an adapter imports transformers.
- **Test:** `tests/operations/test_export.py::test_adapter_export_does_not_load_without_peft`,
  `tests/operations/test_export.py::test_exports_have_the_tokenizer_and_can_be_moved`
