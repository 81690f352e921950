# `up` showed a pool that had lost its log as a healthy new one

**Found by** [an independent check](../records-check.md), which deleted the coordinator's directory of a default pool and ran `up`.

**Cause.** The archive kept round 1 from opening, and `status` named the restore. But `up` reads only health and status, so it printed "healthy" and advised `pool resume`.

**Fix.** Until round 1 opens, `up` reads the alerts too. On this one it stops, which the restore needs anyway, and names the directories and the command.

**Test.** `test_supervisor_of_emptied_coordinators_names_the_restore` in `tests/operations/test_outdated_archives.py`.
