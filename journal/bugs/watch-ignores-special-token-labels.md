# `watch --evaluate` counted wrong labels as matches

- **Found by:** a tester who did not write the code.
- **How it showed:** The labels `[Accept]` and `[Reject]` were special tokens. A model that always accepted matched 20 of 20 balanced examples.
- **Cause:** Both answers were decoded without special tokens, so two empty texts were compared.
- **Fix:** Only the tokens that begin, end or pad a text are dropped, and the special ones that the chat template puts after an answer. Dropping all that the template names was rejected: its instructions can list the labels.
- **Test:** `tests/operations/test_watch.py::test_different_special_tokens_do_not_match`, and the test after it.
