# A model's named chat templates were dropped

- **Found by:** a review of what exports keep of a tokenizer.
- **How it showed:** A model with `additional_chat_templates/tool_use.jinja` was trained and exported with only its
  default template.
- **Cause:** Base files have no subdirectories, so `init` did not copy it.
- **Fix:** `init` stores all templates as the list in `tokenizer_config.json`, which transformers also reads.
- **Cost:** Existing pools keep the one template with which they were trained.
- **Test:** `tests/operations/test_export.py::test_exports_have_every_named_chat_template`
