# A restart of all coordinators hid an outage

- **Found by:** a tester who did not write the code.
- **How it showed:** All coordinators were down for 20 s from 1.5 s before the commit deadline. Of 12 commits that reached storage in time, 10 to 12 got
  `commit_late`, and no deadline moved.
- **Cause:** The pool time stops while no coordinator runs, so the log saw only the recovery's 3 s. Storage nodes had given up the stamps after 10 s.
- **Fix:** A heartbeat whose `sent_ms` is over half of `storage_timeout_ms` ahead of the log interrupts its node. All 12 then got receipts, after an extension of 6.8 s.
- **Other options:** Reporting each dropped commit would miss a worker whose commit reached only a minority. Wall clocks can step.
- **Cost:** Such a restart within the reveal window, or before its confirmation, repeats that window. The header calls it `no_write_quorum`.
- **Test:** `tests/protocol/test_confirmed_windows.py::test_outage_that_stopped_the_pool_time_leaves_time_to_repeat_a_commit`

Version 5 has [replaced this rule](../window-closing.md#expectations-that-changed), and its tests have moved.
