# Retention freed nothing in a versioned bucket

- **Found by:** a tester who did not write the code.
- **How it showed:** Expired updates remained as noncurrent versions.
- **Cause:** A deletion without a version ID only adds a delete marker.
- **Fix:** If `HEAD` reports a version ID, the node lists and deletes the key's versions. obstore can do neither, so
  botocore does. Listing versions in every bucket was rejected: it would need a new permission, and a request that
  some servers lack.
- **Cost:** One `HEAD` per deleted object, and the dependency botocore. Versions that earlier releases hid are not
  found.
- **Test:** `tests/storage/test_bucket_versions.py`
