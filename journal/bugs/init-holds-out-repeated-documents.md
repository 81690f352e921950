# `init` held out revisions of training text

- **Found by:** a tester who did not write the code.
- **How it showed:** 4,170 of 10,000 held-out sequences were in the training file, and `init` printed no note.
- **Cause:** With under 200 held-out documents, what two of them shared counted as boilerplate.
- **Fix:** Plain text is boilerplate only in over a quarter of the documents, and more than eight.
- **Cost:** Fewer repetitive documents are held out. Revisions of one page that make up over a quarter of the data still
  look like boilerplate.
- **Test:** `tests/corpus/test_builder.py::test_revisions_of_training_text_are_not_held_out`
