# `add-data` held out answers that were public

- **Found by:** a tester who did not write the code.
- **How it showed:** After a file was added again with one more prompt field, 7 of 8 scored answers were public.
- **Cause:** Three quarters of the whole document had to be public, although only its answer is scored.
- **Fix:** A conversation with an answer that equals a public answer is not held out.
- **Failed attempts and wrong guesses:** The public share of an answer's n-grams. A tester showed that it refused 1,991 of
  2,000 new tool calls, and missed short answers. Not built: counting frequent answers, which would refuse new prompts with known class labels.
- **Cost:** One more scan of the training files when conversations are added; not timed. Edited answers, those under one
  n-gram, and those that are public only as plain text are not recognized.
- **Test:** `tests/corpus/test_builder.py::test_public_answer_under_a_new_prompt_is_not_held_out`
