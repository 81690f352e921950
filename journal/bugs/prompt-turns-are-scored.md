# The loss covered turns of the prompt

- **Found by:** a tester who did not write the code.
- **How it showed:** Assistant messages inside `prompt` were targets.
- **Cause:** Prompt and answer were joined without a mark. Alpaca's `history` had the same fault.
- **Fix:** Their messages get `weight` 0.
- **Cost:** None.
- **Test:** `tests/corpus/test_chat.py::test_answers_inside_the_prompt_are_not_scored`
