# A cancelled addition's training text stays on storage

- **Found by:** the author of [the earlier fix](cancelled-addition-is-published.md), as its cost.
- **How it showed:** After `withdraw-data`, storage and the bucket still served the file to a client that knew its digest.
- **Cause:** Nothing could delete a permanent blob.
- **Fix:** The cancellation deletes the files from `public/`, from every storage node and from the bucket, and fails until each node has confirmed. A node refuses to delete a file that the log names.
  A segment that a lost log may have had is not deleted, because its text may be public.
- **Not built:** Tombstones in the log. They would cover a node that is down, but the same text can be added again, which would have to clear them before the upload.
- **Test:** `tests/operations/test_lost_segments.py::test_cancelled_addition_is_deleted_from_storage`.
