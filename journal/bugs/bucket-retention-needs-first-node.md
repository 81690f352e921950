# Bucket retention stopped with one node's archive

- **Found by:** a tester, as a lead from reading the code; the test below reproduced it.
- **How it showed:** While the bucket refused one node's key, expired updates stayed in it.
- **Cause:** Only the first live node applied retention.
- **Fix:** Every host applies it, each one round later than its predecessor, so they do not all delete the
  same objects.
- **Cost:** One listing per host and round.
- **Test:**
  `tests/storage/test_archive_faults.py::test_retention_covers_the_bucket_while_the_first_node_cannot_use_it`
