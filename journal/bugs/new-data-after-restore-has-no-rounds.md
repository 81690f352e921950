# After a backup's restore, `add-data --never-added` publishes new data that gives no round

- **Found by:** a tester who followed the manual.
- **How it showed:** 4,000 new chats with 63 held-out batches became public, and 0 rounds remained.
- **Cause:** Every later segment skipped 65 batches per lost round, although the operator had stated that no lost round had its text.
- **Fix:** The segment's record keeps the count of lost batches at that statement, and the entry names how many to skip: only those of rounds that are lost later.
- **Cost:** The skip also protected an operator whose statement was false, if the same file gave the same segment. It [has returned for up to half of the segment](false-never-added-reuses-batches.md).
- **Test:** `tests/operations/test_lost_segments.py::test_lost_additions_that_are_combined_reuse_no_disclosed_text`.
