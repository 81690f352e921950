# A job holds out conversations whose whole answer is published training text

- **Found by:** a tester who did not write the code.
- **How it showed:** Job 1 trained on passages as plain text, and job 2 on the same passages as answers. 21-27 of 32 scored answers were in job 1's public file. Plain documents that were a third public were held out whole.
- **Cause:** Answers were compared only with whole answers. Passages were removed only from documents that were half public.
- **Fix:** An answer is also public if plain text or prompts have half of its n-grams. Within one input, such conversations are held out last. Public passages leave every held-out document in which the sample finds a public n-gram.
- **What failed:** Comparing the n-grams with public answers too. A new answer in a fixed format consists of them, and `test_new_answers_that_consist_of_public_ngrams_are_added` lost all 200 of its documents. An answer inside a longer public answer is therefore still missed.
- **Gap in that fix:** The tester's script still found one public answer in two of seven runs. The public text is read in blocks, and an answer across two of them lost the n-grams between them. The blocks now overlap (`test_public_answer_that_spans_two_blocks_is_not_held_out`).
- **Cost:** An addition of conversations reads the public text once more, and so do nearly all additions of plain text.
- **Test:** `test_answer_that_is_public_in_another_role_is_not_held_out` and `test_public_passage_is_removed_from_a_mostly_new_document` in `tests/corpus/test_builder.py`.
