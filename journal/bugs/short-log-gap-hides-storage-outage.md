# A short log gap hid a storage outage

- **Found by:** a tester who did not write the code.
- **How it showed:** All servers failed 0.9 s before send-by, the coordinators returned after 2.5 s, and the round was
  empty.
- **Cause:** The outage's start was computed from heartbeat ages, which omit log gaps, so it seemed to follow send-by.
- **Fix:** The start no longer decides whether an outage counts; see [K5](k5-outage-after-send-by.md).
- **Cost:** That of K5.
- **Test:** `tests/protocol/test_confirmed_windows.py::test_storage_outage_repeats_the_reveal_window`
