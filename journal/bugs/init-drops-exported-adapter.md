# `init` dropped the adapter of an export

- **Found by:** a tester who did not write the code.
- **How it showed:** A second pool made from an adapter export started at the untrained loss, 1.76 instead of about
  1.05.
- **Cause:** An export has the base model's `config.json` and weights beside the adapter, and the guard looked only
  for a missing `config.json`.
- **Fix:** A directory or hub model with `adapter_config.json` is refused, with the advice to use `export
  --merged`.
- **Cost:** None.
- **Test:** `tests/model/test_base_files.py::test_adapter_beside_its_base_weights_is_refused`
