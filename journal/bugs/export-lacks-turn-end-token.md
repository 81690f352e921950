# Exports did not stop at the end of an answer

- **Found by:** a tester who did not write the code.
- **How it showed:** With `--chat-template` on a base model, answers ended with `<|im_end|>`, and exports stopped
  only at `<|endoftext|>`.
- **Cause:** `generation_config.json` was that of the base model.
- **Fix:** `export` encodes sample answers as the training data is encoded, and adds their last scored tokens and
  the tokenizer's end token. This also covers existing pools.
- **Cost:** A turn end that is plain text is no stop token; training adds the end token after the last such turn.
- **Test:** `tests/operations/test_export.py::test_exports_stop_at_the_tokens_that_end_trained_answers`
