# A coordinator's etcd watch was dead after a long partition

- **Found by:** a tester who did not write the code.
- **How it showed:** Its median read took 203 ms instead of 7 ms.
- **Cause:** etcd cancels a watch whose revision is compacted, but keeps the stream open. The reader ignored `canceled`.
- **Fix:** A cancelled watch is opened again.
- **Cost:** None.
- **Test:** `tests/replication/test_links.py::test_watch_ends_when_its_revision_is_compacted`
