# Readers of a large ledger blocked `settle` and the archive

- **Found by:** a tester who did not write the code.
- **How it showed:** With 20,000 unsettled keys, `GET /v1/settlements` takes 0.25 s and needs no key. `settle` and the archive's checkpoints waited for 1,000 queued reads. In 0.5.0 the next round did too, for over 71 s.
- **Cause:** All shared the unbounded queue of one database thread.
- **Fix:** The archive and the settlement's entry have a connection that no client's request uses. The history has another, and concurrent requests share the next read that starts, so each waits for at most two.
- **Cost:** Two more SQLite connections.
- **Test:** `tests/coordinator/test_large_ledger.py`
