# One coordinator's hung database made rounds empty

- **Found by:** a tester who did not write the code.
- **How it showed:** Writes to one `coordinator.db` hung while its etcd, on another disk, worked. Of three workers, 3, 3, 0 and 0 committed in the next rounds. `/healthz` answered 200.
- **Cause:** A query waited for the hung write without a limit. Storage nodes polled the publication through it, got keepalives, and kept serving the old round.
- **Fix:** After 5 s, a stalled transaction fails `/healthz`, raises an alert, and refuses the queries that wait for it. Streams also [leave a slow coordinator](slow-follower-disk-moves-deadlines.md).
- **Other option:** Reporting it in each keepalive would stop all calls when every coordinator writes a large round slowly.
- **Cost:** A coordinator is unhealthy during any write of over 5 s. Not measured.
- **Test:** `tests/coordinator/test_hung_disks.py::test_queries_are_refused_while_a_database_write_hangs`
