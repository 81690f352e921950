# A restore continued from a model that no longer existed

- **Found by:** a tester who did not write the code.
- **How it showed:** A pool with a bucket lost all servers 12 s after a round. The restore took that round from the bucket and reported success. Empty rounds
  followed forever, although the backup had an intact model.
- **Cause:** The bucket gets the log at once, and models and updates later. The restore never looked for the model.
- **Fix:** Without the storage nodes' disks, it seeks the job's latest model in the directory, on the nodes and in the bucket. It keeps the whole ledger,
  continues from that model, and says so. A lost velocity restarts the momentum. `verify` accepts an earlier signed model only after skipped round numbers,
  and lists that under `not checked`.
- **Rejected:** Using the backup, which loses every later reward, stake and address to save one round's step. Delaying the bucket's log until it has the
  model, which puts that upload before finality, and loses the round whole.
- **Test:** `tests/operations/test_restored_models.py::test_ledger_outlasts_the_latest_model`
