# A lost copy waits behind the pool's history

- **Found by:** reading the repair loop for what grows with a pool's age.
- **How it showed:** In virtual time, with 1,000 rounds and 0.1 s per inventory, a named loss in the oldest round was not repaired until the pass of a restart had compared all others.
- **Cause:** A pass took the pending locations newest first, and never looked up. All models share one location, which every round compared whole, and first.
- **Fix:** A fault ends the pass, and named losses go first. Models that had all copies are skipped until the next fault or hourly pass, and are compared in pages of 2,000, so a pause keeps the progress.
  The hourly pass adds 100 locations at a time, and only when nothing else waits.
- **Test:** `tests/storage/test_repair_order.py`.
