# Encoded messages beside `--field system` were published as text

- **Found by:** a tester who did not write the code.
- **How it showed:** About 1,500 unrendered email addresses became public.
- **Cause:** A regression of [another fix](json-answer-retyped.md), which decoded nothing beside a text field.
- **Fix:** A field such as `messages` is decoded beside any other, and a system prompt prevents no decoding.
- **Cost:** None.
- **Test:** `tests/corpus/test_chat.py::test_encoded_messages_beside_another_field_are_decoded`
