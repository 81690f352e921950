# A rolling restart under overload lost reveals that had arrived in time

- **Found by:** a tester who did not write the code, in version 6's [upload clocks](../upload-clocks.md).
- **How it showed:** Three nodes with full links restarted in turn after the deadline. 1-5 of 36 reveals were late, although a node had all their bytes before it.
- **Cause:** A failed copy sent the worker to a second node. That refuted the proof, since the first was healthy, and meant to borrow its stamp at the end of the upload. By then, the first had restarted.
- **Fix:** A timely stamp at the first node confirms the proof, as its failure does.
- **Test:** `tests/storage/test_start_proofs.py`.
