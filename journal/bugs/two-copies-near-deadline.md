# With three hosts, a stall of a second left a reveal with two copies

- **Found by:** a review of the [wait for the third copy](../copysets.md), which had been shortened for speed.
- **How it showed:** By reading: from the deadline on, a reveal or model was acknowledged with two copies after 0.5-1.5 s, so two lost disks before the repair lost it.
- **Cause:** The wait shrank with the time left until the deadline.
- **Fix:** It is always `storage_timeout_ms` beyond the usual stall timeout, by when a silent host is down. If one of only three hosts goes silent at the end of a round, that costs up to 3 s more, once.
- **Test:** the last test of `tests/storage/test_acknowledged_copies.py`.
