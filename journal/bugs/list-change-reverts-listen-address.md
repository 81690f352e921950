# A join overwrote the other coordinators' `listen`

- **Found by:** a tester who did not write the code.
- **How it showed:** Each coordinator was put behind a proxy in its own `pool.toml`. After a fourth had joined, a restart failed with "address already in use".
- **Cause:** The logged list has one coordinator's view of every table, and replaced each that differed.
- **Fix:** A table with the same name and URLs keeps its `listen` and `internal_listen`. A restore compares the lists in the same way.
- **Test:** `tests/coordinator/test_bind_addresses.py`
