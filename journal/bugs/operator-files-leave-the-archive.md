# The archive lacked files that only the operator's directory has (partly open)

**Found by** [an independent check](../records-check.md), which upgraded a pool of 0.4.0 by the manual, destroyed it and restored it. `add-data` then refused to run.

**Cause.** A coordinator archives the files of its own directory. The manual of 0.4.0 gave it no `corpus/`, and none has the records of added data or the clients' keys.
Only the data commands uploaded those.

**Fixed part.** `pool upgrade` and a `pool apply` without changes upload them too.

**Open part.** If every storage copy is lost, nothing uploads them again until such a command runs. The coordinators could keep an encrypted copy of those objects.

**Test.** `test_operator_files_return_to_an_emptied_archive` in `tests/operations/test_outdated_archives.py`.
