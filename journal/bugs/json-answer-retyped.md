# An answer in JSON became messages

- **Found by:** a tester who did not write the code.
- **How it showed:** An Alpaca `output` with a dialogue as JSON text was decoded into further turns.
- **Cause:** Any selected text that started like a message list was decoded.
- **Fix:** Values are decoded only if the whole prompt is stored that way, and never in the field `text`.
- **Cost:** None.
- **Test:** `tests/corpus/test_chat.py::test_answer_that_resembles_messages_stays_text`
