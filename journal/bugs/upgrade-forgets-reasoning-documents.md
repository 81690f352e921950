# `add-data` forgot the conversations with reasoning of release 0.3.0

- **Found by:** a tester who did not write the code.
- **How it showed:** It added 1,500 known training rows again.
- **Cause:** A regression of [another fix](reasoning-traces-deduplicated.md), which changed their fingerprints.
- **Fix:** Segment records have format 3. In those of format 2, the fingerprint without reasoning is looked up too.
- **Cost:** A conversation that differs from one of an earlier release only in its reasoning still counts as known.
- **Test:** `tests/corpus/test_builder.py::test_conversation_whose_stored_fingerprint_omits_its_reasoning_is_known`
