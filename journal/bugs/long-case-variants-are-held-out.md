# Variants of long texts escaped deduplication

- **Found by:** a tester who did not write the code.
- **How it showed:** 10 and 12 of 16 held-out rows were in the training file in another case.
- **Cause:** Section boundaries depend on the raw lines, so the variants had different sections.
- **Fix:** A long text also gets one fingerprint of its whole content, which is stored beside those of its
  sections.
- **Failed attempts and wrong guesses:** Boundaries from normalized lines were rejected: they would invalidate the
  stored fingerprints, and miss variants with other line breaks.
- **Cost:** Long texts are normalized twice; not measured. Texts that earlier releases added have no whole
  fingerprint, so only their exact sections are recognized.
- **Test:** `tests/corpus/test_builder.py::test_variants_of_long_texts_are_duplicates`
