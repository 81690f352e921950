# `--field system` rendered the system prompt twice

- **Found by:** a tester who did not write the code.
- **How it showed:** It was in the system turn and in the user's.
- **Cause:** The field was added as context although it was selected.
- **Fix:** A selected field is only a part of the prompt. Like any such part, it distinguishes records.
- **Cost:** None.
- **Test:** `tests/corpus/test_chat.py::test_selected_system_prompt_is_rendered_once`
