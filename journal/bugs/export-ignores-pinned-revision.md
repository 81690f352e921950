# An adapter export loaded other base weights

- **Found by:** a tester who did not write the code.
- **How it showed:** Logits differed by about 5 from the merged export when `main` was not the pinned commit.
- **Cause:** transformers ignores the `revision` in `adapter_config.json`.
- **Fix:** Every adapter export contains its base model, as those of local models did.
- **Cost:** The export of a hub model grows by the size of that model.
- **Test:**
  `tests/operations/test_export.py::test_exports_of_a_hub_model_have_the_weights_tokens_and_template_of_the_pool`
