# `add-data` held out public text that the addition had twice

- **Found by:** a tester who did not write the code.
- **How it showed:** Public pages were added from two crawls, each with its own header. 1,654 of 1,864 held-out sequences were public.
- **Cause:** An n-gram that the addition had twice counted as boilerplate. An earlier fix was undone with [the comparison of whole answers](add-data-holds-out-public-answers.md), and had no test for plain text.
- **Fix:** Public plain text is boilerplate only in over 1% of the added documents, and more than eight.
- **Failed attempts and wrong guesses:** A quarter of the documents. A tester showed that 1,500 new texts in five public templates then counted as duplicates.
- **Cost:** A document that is three quarters a rarer public template is not held out. An addition of only such documents counts as duplicates.
- **Fixed [later](page-variants-are-held-out.md):** With ten crawls of 80 pages, 482 of 544 held-out sequences were public. By counts, such copies look like the five templates.
- **Test:** `tests/corpus/test_builder.py::test_public_text_that_an_addition_repeats_is_not_held_out`
