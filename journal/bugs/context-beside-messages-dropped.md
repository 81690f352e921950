# `context` beside `messages` was dropped

- **Found by:** a tester who did not write the code.
- **How it showed:** Answers were trained without their passage.
- **Cause:** Only layouts with an answer field were checked for omitted fields.
- **Fix:** Every detected conversation is.
- **Cost:** Such a file needs `--field`.
- **Test:** `tests/corpus/test_chat.py::test_context_beside_messages_is_not_dropped`
