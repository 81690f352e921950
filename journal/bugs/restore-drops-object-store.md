# A restore into a new directory dropped `[object_store]`

- **Found by:** a tester who did not write the code.
- **How it showed:** A storage node that got the restored `pool.toml` served none of the updates in the bucket.
- **Cause:** The archive has a coordinator's `pool.toml`, and only storage nodes need that table.
- **Fix:** A storage node's listing names its bucket, and the restore prefers that, and then the bucket that it was given. It reports an existing
  `pool.toml` that lacks the table.
- **Test:** `tests/operations/test_restored_directory.py::test_bucket_of_the_storage_nodes_is_restored`
