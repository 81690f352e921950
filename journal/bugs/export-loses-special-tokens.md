# An adapter export lost GPT-2's special tokens

- **Found by:** a tester who did not write the code.
- **How it showed:** `eos_token` was None.
- **Cause:** The export lacked `config.json`, from which transformers derives the tokenizer's class.
- **Fix:** The export's `tokenizer_config.json` names the class.
- **Cost:** None.
- **Test:**
  `tests/operations/test_export.py::test_exports_have_the_special_tokens_that_the_model_type_implies`
