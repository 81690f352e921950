# An `Upgrade` header bypassed the limit on request heads

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** Long polls with that header took a storage node from 88 to 2,138 MiB in 6 s.
- **Cause:** The limit exempted every request that asked for an upgrade.
- **Fix:** It exempts only an accepted WebSocket.
- **Cost:** None.
- **Test:**
  `tests/service/test_http_protocol.py::test_bytes_after_an_unanswered_upgrade_count_toward_the_head_limit`
