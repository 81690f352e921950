# Special tokens in plain text were trained as characters

- **Found by:** a tester, from a report against another training tool.
- **How it showed:** In 1,500 rendered conversations in the field `text`, `<|im_end|>` was never one token. The printed example looked right.
- **Cause:** Plain text was tokenized with special tokens split, so that a page that mentions `</s>` stays text. Training tools do not do that.
- **Fix:** All text is tokenized as the tokenizer's own call does. A begin or end token that the text already has is not added again.
  The report counts the texts with special tokens. On 203 texts, the IDs equal that call's for six tokenizers, including SmolLM2's and GPT-2's.
- **Not built:** Deciding per file whether text is rendered. A wrong guess would be silent again.
- **Cost:** A mention of `</s>` now becomes that token. Sections of a text over 32,768 characters are still tokenized separately, so a token at their boundary can differ.
- **Test:** `tests/corpus/test_tokens.py::test_rendered_text_keeps_its_special_tokens_without_repeating_them`. It replaces a test of the old behavior.
