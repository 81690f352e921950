# Corrupt bytes were served as immutable

- **Found by:** a tester who did not write the code.
- **How it showed:** After one flipped bit, each response had status 200, a wrong digest and `Cache-Control:
  public, immutable`.
- **Cause:** Files, relayed bytes and bucket objects were streamed without hashing.
- **Fix:** A whole response is hashed, and its last chunk is sent only if the digest matches. A range cannot
  be checked, so it is `no-store`.
- **Cost:** One BLAKE3 pass over each whole response, on the event loop; not measured. Caches no longer keep
  partial responses.
- **Test:** `tests/storage/test_disk_faults.py::test_truncated_or_corrupt_file_is_never_served_completely`,
  `tests/storage/test_disk_faults.py::test_only_a_whole_blob_may_be_cached`
