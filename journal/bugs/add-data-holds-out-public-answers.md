# `add-data` held out answers that were public

- **Found by:** a tester who did not write the code.
- **How it showed:** After a file was added again with one more prompt field, 7 of 8 scored answers were public.
- **Cause:** Three quarters of the whole document had to be public, although only its answer is scored. A passage that
  the addition had twice counted as boilerplate.
- **Fix:** The public share of the scored text counts too.
- **Failed attempts and wrong guesses:** Not built: counting every answer. It would refuse new prompts with known class labels.
- **Cost:** An addition with only public answers is refused. Long class labels that at most eight held-out conversations
  share count as repeated text, which can halve the held-out data, with a note. Time and memory were not measured.
- **Test:** `tests/corpus/test_builder.py::test_public_answer_under_a_new_prompt_is_not_held_out`
