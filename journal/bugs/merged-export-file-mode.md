# Only the owner could read an export's weights

- **Found by:** a tester who did not write the code.
- **How it showed:** `model.safetensors` of a merged export had mode 600. So did a multimodal adapter with two sets
  of names.
- **Cause:** safetensors renames a private temporary file.
- **Fix:** The weights get the mode of the configuration file beside them.
- **Cost:** None.
- **Test:** `ServedPool.export_round in tests/operations/test_export.py`
