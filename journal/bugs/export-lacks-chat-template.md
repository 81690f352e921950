# Exports lacked the pool's chat template

- **Found by:** a tester who did not write the code.
- **How it showed:** After `init --chat-template`, the exported tokenizer had the base model's template.
- **Cause:** The template was only in the private `corpus/`.
- **Fix:** `init` stores it as the base model's `chat_template.jinja`.
- **Cost:** The template is public. The genesis record of an earlier pool cannot change, so its operator must
  copy `corpus/chat_template.jinja` into an export.
- **Test:**
  `tests/operations/test_export.py::test_exports_of_a_hub_model_have_the_weights_tokens_and_template_of_the_pool`
