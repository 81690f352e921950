# `storage-files` removed a machine's `[object_store]`

**Found by** a tester who did not write the code. After a token rotation, the node no longer knew its bucket.

**Cause.** The manual put the table only into each storage machine's `pool.toml`, which the command replaces.

**Fix.** The manual puts it into the operator's file. The command refuses to replace a file that has the table by one
that lacks it. It cannot protect a machine to which its output is copied by hand.

**Cost.** None.

**Test.** `test_storage_files_do_not_drop_the_object_store` in `tests/operations/test_command_checks.py`.
