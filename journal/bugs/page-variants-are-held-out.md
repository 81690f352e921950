# Many variants of few public pages were held out

- **Found by:** a tester who did not write the code.
- **Cause:** What over 1% of the added documents shared was [boilerplate](public-text-twice-held-out.md), and by those counts a page in many variants looks like a template.
- **Fix:** The counts in the pool differ: it has a template many times, and a page once. Text is now boilerplate only if it is frequent on both sides.
  A plain text of which three quarters are public, including boilerplate, is held out last.

  Public sequences among the held-out ones, with SmolLM2's tokenizer, pages of 300 words and a header per variant:

  | Pages | Copies in the pool | Added variants | New pages | 0.4.0 | With these counts |
  |---|---|---|---|---|---|
  | 80 | 1 | 10 | 0 | 93 of 100 | nothing is added |
  | 10 | 1 | 50 | 0 | 63 of 68 | nothing is added |
  | 80 | 1 | 10 | 100 | 85 of 120 | 0 of 236 |
  | 80 | 10 | 10 | 100 | 93 of 128 | 0 of 256 |
  | 80 | 10 | 10 | 0 | 104 of 112 | 100 of 112, with a note |

- **Second fix:** The last row is the same input as new headers in 80 known templates, which must be accepted, so no classification helps. Neither a page nor a template belongs in
  held-out data. A plain text of which half is public is therefore held out without its public passages of two n-grams or more, and the split counts the remaining tokens. Training documents stay whole.
  Masking the passages as unscored was rejected: a long page would fill whole batches without a scored token.
- **Failed attempts and wrong guesses:** Calling a text public from 95% or 90% of all its n-grams. The last row still had 100 of 112 and 47 of 52, and
  short rendered conversations under a long known system prompt would have counted as duplicates.
- **Cost:** In an addition that is mostly boilerplate, the other documents are held out first, so few of them are trained on. One with such texts reads the public text once more, and copies its spool.
- **Tests:** `tests/corpus/test_split.py`, and `tests/corpus/test_builder.py::test_public_text_that_an_addition_repeats_is_not_held_out`
