# A passage was taken for a rendering of its question and answer

- **Found by:** a tester who did not write the code.
- **How it showed:** Records with `text`, `question` and `answer` lost all passages if the first answer occurred in
  its passage.
- **Cause:** Only the answer was sought in `text`, and only in the first record.
- **Fix:** A rendering must also have the prompt's first line. If the first record selects a prompt and an answer,
  a later record whose `text` is no rendering is invalid, with the advice to use `--field`.
- **Cost:** Such files now publish and train on `text`, as they already did with another first answer.
- **Test:** `tests/corpus/test_chat.py::test_passage_that_contains_its_answer_is_no_rendering`
