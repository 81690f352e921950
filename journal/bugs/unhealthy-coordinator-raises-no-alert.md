# A coordinator with a hung disk raised no alert on the others

- **Found by:** a tester who did not write the code, as a lead.
- **How it showed:** Its `/healthz` was 503, and `/v1/alerts` of its peers did not name it.
- **Cause:** Peers asked only for its durable index, which it answers from memory.
- **Fix:** They also report a failure of its `/healthz`, which covers the log, the database and the held-out files.
- **Cost:** One more request per peer and second while alerts are read.
- **Test:** `tests/coordinator/test_hung_disks.py::test_call_that_hangs_in_a_read_is_answered_by_another_coordinator`
