# Conversations with different reasoning were merged

- **Found by:** a tester who did not write the code.
- **How it showed:** 900 of 1,200 conversations were removed as duplicates.
- **Cause:** The fingerprint covered only `content` and tool calls.
- **Fix:** It also covers each other key of a message whose removal changes the rendering.
- **Failed attempts and wrong guesses:** Covering all keys would let a timestamp hide a duplicate.
- **Cost:** One rendering per such key.
- **Test:** `tests/corpus/test_chat.py::test_only_rendered_values_distinguish_conversations`
