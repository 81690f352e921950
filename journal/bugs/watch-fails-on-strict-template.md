# `watch --evaluate` failed if the chat template requires a system message

- **Found by:** a tester who did not write the code.
- **How it showed:** It exited with 1 for a job that 0.5.0 evaluates.
- **Cause:** The fix for special-token labels rendered a sample conversation, and treated the template's refusal as fatal.
- **Fix:** Without that sample, only the tokenizer's own delimiters and the stop tokens are removed from both answers.
- **Test:** `tests/operations/test_watch.py`.
