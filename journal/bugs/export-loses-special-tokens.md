# An adapter export lost GPT-2's special tokens

- **Found by:** a tester who did not write the code.
- **How it showed:** `eos_token` was None.
- **Cause:** The export lacked `config.json`, from which transformers derives the tokenizer's class.
- **Fix:** The export has the whole base model.
- **Cost:** See `export-ignores-pinned-revision.md`.
- **Test:**
  `tests/operations/test_export.py::test_exports_of_a_hub_model_have_the_weights_tokens_and_template_of_the_pool`
