# K29: a round had no baseline

Version 5 has replaced these limits by [deferred pay](../deferred-pay.md), and their tests have moved. The rest of this file describes version 4.

- **Found by:** a review of the code.
- **How it showed:** A reference update that missed the first wave was ignored.
- **Cause:** Only the first wave counted.
- **Fix:** In version 4, weights wait for every committed reference update or the seal, while sums start under
  provisional weights. `verify` requires the exact set.
- **Cost:** A late reference worker delays the final weights, and sums whose weights change are repeated; not
  measured.
- **Test:** `tests/protocol/test_baseline.py::test_reference_that_reveals_last_sets_the_baseline`
