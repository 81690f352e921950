# A JSON-encoded `messages` column was published as plain text

- **Found by:** a tester who did not write the code.
- **How it showed:** A CSV file whose messages start with `id` put 4,497 email addresses into the training file.
- **Cause:** A cell was decoded only if its first key was `role`, `content` or `from`.
- **Fix:** JSON in `messages`, `conversations` or `conversation` is always decoded, and is invalid unless it is a
  list of messages. In another selected field, the message keys may come in any order.
- **Cost:** Other JSON in those three fields is no longer usable as text.
- **Test:** `tests/corpus/test_chat.py::test_encoded_messages_may_start_with_any_key`,
  `test_other_json_in_a_message_field_is_not_published`
