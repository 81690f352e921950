# A merged export lost its RoPE settings in transformers 4

- **Found by:** a tester who did not write the code.
- **How it showed:** For SmolLM2-135M-Instruct, transformers 4.57 used `rope_theta` 10,000 instead of 100,000,
  without an error.
- **Cause:** `save_pretrained` writes only `rope_parameters`, which transformers 4 ignores.
- **Fix:** Exports keep the base model's JSON files. If transformers 5 saved those, the keys of version 4 are added.
- **Cost:** A small table of key names by model type.
- **Test:** `tests/operations/test_export.py::test_exports_have_the_settings_that_transformers_4_reads`
