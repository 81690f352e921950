# `init` held out answers that its own training file published

- **Found by:** a tester who did not write the code.
- **How it showed:** With each answer under two prompts, 574 of 736 held-out answers were in the training file, and there was no note.
- **Cause:** [Whole answers](add-data-holds-out-public-answers.md) were compared only with earlier segments.
- **Fix:** Up to eight conversations that share an answer get one selection key, so they are held out together. Any that is left with a published answer is treated as repeated text.
- **Failed attempts and wrong guesses:** Not built: the second step alone. It keeps up to half of the held-out data, with a note.
  Grouping up to 1% of the conversations: a tester showed that 37 of 150 classes then had no training example.
- **Cost:** Three more scans of the added conversations; not timed. A held-out answer can be scored under each of its prompts.
- **Test:** `tests/corpus/test_builder.py::test_answer_with_several_prompts_is_in_only_one_split`
