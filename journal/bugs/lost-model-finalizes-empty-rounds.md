# A lost model caused empty rounds without an alert

- **Found by:** a tester who did not write the code.
- **How it showed:** With every copy of the latest model deleted, eight of eight rounds were final without
  commits, and `status` had no warning.
- **Cause:** No worker can start, and `status` named `rebuild` only for an overdue round.
- **Fix:** `/v1/alerts`, and with it `status` and the dashboard, asks the storage nodes for the latest model,
  and reports an error if all that run lack it. Rounds without commits still end, since they hold no work.
- **Cost:** Up to eight HEAD requests per second and coordinator while alerts are read, and one per node if
  the model is lost.
- **Test:** `tests/operations/test_lost_model.py`
