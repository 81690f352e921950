# A silent bucket delayed the open round

- **Found by:** a tester who did not write the code.
- **How it showed:** With a paused S3 server, a 2 s outage of one proxy delayed a round's outcome by 12.5-17.3 s instead of 2.6-2.9 s.
- **Cause:** A node that lacked a sum searched the bucket for it, and held the reader for as long as that took.
- **Fix:** The reader gets `unavailable` after 1.5 s. The search continues, and an object that it finds late is remembered
  for 60 s.
- **Rejected:** Cancelling the search. A bucket that always needs longer would be unreadable.
- **Cost:** With such a bucket, the first read of each object must be repeated, and an absent blob is `unavailable`
  instead of `not_found`.
- **Test:** `tests/storage/test_archive_faults.py::test_silent_bucket_holds_no_reader_and_a_slow_one_is_still_read`
