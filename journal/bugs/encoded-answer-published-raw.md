# An encoded answer beside a text prompt was published as JSON

- **Found by:** a tester who did not write the code.
- **How it showed:** 1,500 unrendered values became public.
- **Cause:** A regression of [another fix](json-answer-retyped.md), which kept every such answer as text.
- **Fix:** It is decoded if it starts with an assistant turn or is in `chosen`. Any other dialogue stays text.
- **Cost:** A text answer of that form is taken for messages.
- **Test:** `tests/corpus/test_chat.py::test_encoded_answer_to_a_text_prompt_is_decoded`
