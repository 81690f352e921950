# `add-data` published held-out answers

- **Found by:** a tester who did not write the code.
- **How it showed:** 14 of 16 answers of a held-out batch were in a public file before its round.
- **Cause:** A protected passage included its prompt, so a short answer stayed under a third of it.
- **Fix:** A passage also ends where the loss mask changes.
- **Cost:** More documents are dropped; not measured.
- **Test:** `tests/corpus/test_builder.py::test_short_held_out_answer_is_not_published_inside_a_long_text`
