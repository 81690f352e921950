# A worker's logged limits ignored the baseline

- **Found by:** a review of the code.
- **How it showed:** For `harmful` it could name too low a limit, and for `not_from_shard` none.
- **Cause:** It used only the round's challenge, whose limits the reference updates can change.
- **Fix:** For these two reasons, it computes the baseline from the reference workers' results.
- **Cost:** One request per reference worker for such a zero. Before protocol version 4, only the first wave set
  the baseline, so the logged limit of such a round can still differ.
- **Test:** `tests/worker/test_explanations.py`
