# One unreadable update held back all later uploads to the bucket

**Found by** a check of retention whose S3 mock served no objects.

**Cause.** A node reads an update back before it deletes its copy. An error of that read ended the pass, so no later round reached the bucket while one object was unreadable,
as in an archival storage class. Retention ran at the end of a pass, and waited for its backoff.

**Fix.** Such an update stays on the node and counts in `hearthline_storage_unreadable_updates`, and the pass continues. Retention has its own loop.
The read itself stays: without it, a gateway's redirect made nodes delete the only copies.

**Test.** `test_unreadable_update_holds_back_no_later_upload_or_deletion` in `tests/storage/test_archive_faults.py`.
