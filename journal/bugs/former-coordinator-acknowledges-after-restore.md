# A former coordinator acknowledged changes after a restore

**Found by** [reading](../records-check.md), and then shown by a test.

**Cause.** Only the restored pool's first state displaced the former coordinators. What one of them acknowledged before that was overwritten.

**Fix.** A complete restore writes a fence to each storage node, whose version lies between all successors of the restored state and all of its restores. A node refuses a state or
addresses below it. The node checks after its write, and the restore lists after its fence, so an acknowledged write is always seen; the restore then starts again.

**Not built.** Letting the new coordinators compare the archive with the restored version: a write that was in flight at the loss, and never acknowledged, would stop them.

**Cost.** A restore cannot be abandoned in favor of the former disks. Restoring again loses nothing.

**Test.** `test_coordinator_that_returns_before_its_successor_acknowledges_nothing` and the one after it in `tests/operations/test_outdated_archives.py`.
