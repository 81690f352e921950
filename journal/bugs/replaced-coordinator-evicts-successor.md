# A replaced machine evicted its successor

- **Found by:** a tester who did not write the code.
- **How it showed:** The old machine booted with its old `pool.toml`, and removed its successor's member 31 times in 60 s.
- **Cause:** Supervisors compared coordinator lists by name, but matched members by address.
- **Fix:** They compare names and peer URLs. A coordinator does not join while a reachable peer lists its name at another address.
- **Cost:** The supervisors' state has format version 3, which earlier releases do not read; the upgrade stops all coordinators anyway. Each `etcd_peer_url` must be spelled the same on all machines.
- **Test:** `tests/replication/test_recovery.py::test_replaced_machine_does_not_join_under_the_name_of_its_successor`
