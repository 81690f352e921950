# A truncated update stays a pending repair once the bucket has it

- **Found by:** a tester who did not write the code.
- **How it showed:** A node returned with a truncated update after the round was archived. Its `pending_repair_count` stayed 1, which blocked `remove-storage`.
- **Cause:** After the restart, the index had the truncated size. The bucket's intact object was compared with that size, and failed.
- **Fix:** An object is verified by its digest alone. An uploaded model is now read back and hashed too; only its size was compared.
- **Test:** `tests/storage/test_archive_faults.py::test_corrupt_copy_of_an_archived_update_is_deleted[True]`.
