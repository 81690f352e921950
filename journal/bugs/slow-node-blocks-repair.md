# While one node is slow, the copies of a lost node are not restored

- **Found by:** a tester who did not write the code.
- **How it showed:** With five hosts, one slow and one lost, 19 of 35 files still had two copies after 90 s.
- **Cause:** The slow node counted as one of the three holders, and was sent nothing.
- **Fix:** A slow or cut-off holder gets a substitute. The location counts as pending, and is compared again when the set of avoided nodes changes.
  A surplus copy stays while one of its holders is avoided.
- **Cost:** A model that got a substitute keeps that fourth copy.
- **Test:** `tests/storage/test_repair_order.py::test_slow_holder_gets_a_substitute_and_its_own_copy_once_it_recovers`.
