# etcd did not get `ETCD_UNSUPPORTED_ARCH`

- **Found by:** a tester who did not write the code, as a lead.
- **How it showed:** By reading only; nothing was run on arm64, where etcd 3.4 needs this variable.
- **Cause:** All `ETCD_` variables were removed from etcd's environment, because they override options.
- **Fix:** This one is passed on.
- **Cost:** None.
- **Test:** `tests/replication/test_environment.py`
