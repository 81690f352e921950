# The archive lacked files that only the operator's directory has

**Found by** [an independent check](../records-check.md), which upgraded a pool of 0.4.0 by the manual, destroyed it and restored it. `add-data` then refused to run.

**Cause.** A coordinator archives the files of its own directory. The manual of 0.4.0 gave it no `corpus/`, and none has the records of added data or the clients' keys.
Only the data commands uploaded those.

**Fix.** `pool upgrade` and a `pool apply` without changes upload them too. With each state, a coordinator copies the encrypted objects that it lacks, and uploads those that storage
has lost. A command returns once one coordinator has them. Held-out files are excluded, because coordinators have them anyway.

**Cost.** Each of those commands uploads one more state, and each coordinator stores the records of the segments.

**Test.** `test_operator_files_return_to_an_emptied_archive` in `tests/operations/test_outdated_archives.py`.
