# A restore kept truncated data files

**Found by** a tester who did not write the code. After an interrupted copy of `held-out/` to a new directory,
`restore` exited with 0 and left the truncated file, although the backup had a good one.

**Cause.** It kept every file that existed.

**Fix.** It hashes `public/` and `held-out/`, replaces a wrong file from the backup, and refuses if the backup lacks it.

**Cost.** Not measured: one more read of those directories.

**Test.** `test_restore_keeps_no_truncated_file` in `tests/operations/test_command_checks.py`.
