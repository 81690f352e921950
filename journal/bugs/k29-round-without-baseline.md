# K29: a round had no baseline

Version 5 has replaced these limits by [deferred pay](../deferred-pay.md), and their tests have moved. The rest of this file describes version 4.

- **Found by:** a review of the code.
- **How it showed:** A reference update that missed the first wave was ignored.
- **Cause:** Only the first wave counted.
- **Fix:** In version 4, weights wait for every committed reference update or the seal, while sums start under
  provisional weights. `verify` requires the exact set.
- **Cost:** A late reference worker delays the final weights, and sums whose weights change are repeated; not
  measured.
- **Test:** Removed in 4d4390f, with the baseline. Only open training still takes limits from the same round:
  `tests/protocol/test_reference_limits.py::test_late_reference_update_removes_a_copy_from_the_merge`
