# A coordinator with a slow link never caught up, and reported that it was healthy

- **Found by:** a tester who did not write the code.
- **How it showed:** Six snapshots in 90 s without catching up; `/healthz` was 200 in 290 of 868 polls.
- **Cause:** The records after a snapshot were trimmed during its download. A barrier counted as a success when the replica reached its head, however old that was.
- **Fix:** A coordinator buffers new records from its own etcd member while it restores a snapshot. A barrier whose catch-up exceeded the barrier timeout is repeated. The same case caught up in 17 s with one snapshot (one run).
- **Other options and wrong guesses:** Suspending trims for a lagging peer would let one stuck coordinator exhaust etcd's quota.
- **Cost:** Up to 512 MiB of memory during a catch-up.
- **Test:** `tests/coordinator/test_catch_up.py::test_replica_catches_up_although_the_log_is_trimmed_during_each_snapshot`, `test_replica_that_reaches_an_old_head_stays_unavailable`
