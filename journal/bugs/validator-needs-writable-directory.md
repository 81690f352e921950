# A validator that could not create a file served no round

- **Found by:** a tester who did not write the code.
- **How it showed:** Without a free inode, it restarted each round indefinitely, although the round fit in
  memory.
- **Cause:** Every round began by creating its spill file.
- **Fix:** The first spill creates it. If that fails, the update is downloaded again, as after a failed write.
- **Cost:** None.
- **Test:** `tests/validator/test_buffers.py::test_updates_need_no_writable_directory`
