# `--field system` rendered the system prompt twice

- **Found by:** a tester who did not write the code.
- **How it showed:** It was in the system turn and in the user's.
- **Cause:** The field was added as context although it was selected.
- **Fix:** It is only the system turn, as if it were not selected.
- **Failed attempts and wrong guesses:** Making it only a part of the prompt. A tester showed that it then followed the answer
  with `--field messages --field system`.
- **Cost:** None.
- **Test:** `tests/corpus/test_chat.py::test_selected_system_prompt_is_rendered_once`
