# The seal did not wait for a site that had just returned

- **Found by:** a tester who did not write the code.
- **How it showed:** A site returned from a cut 1 s before the deadline, and got three whole reveals in time. The round was sealed 92 ms after the deadline, before the site's first heartbeat, and all three earned nothing.
- **Cause:** One failed probe marked a node as stopped until its next heartbeat, however long ago that probe was.
- **Fix:** `StorageStopped` names the start of its probe, and the seal skips a node only for one that began after the deadline. With a site that drops packets, the seal therefore follows the deadline by at least the probe's 1 s.
- **Test:** `test_seal_waits_for_a_node_that_accepted_no_connection_only_before_the_deadline` in `tests/protocol/test_delayed_uploads.py`.
