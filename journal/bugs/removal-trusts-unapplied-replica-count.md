# `remove-storage` relied on a `replica_count` that no node applied

**Found by** a tester who did not write the code. In a paused pool, `replica_count` was raised from 1. The command
then removed a node that held the only copies of updates.

**Cause.** It used the logged parameters. The nodes still had those of the last round, so they reported no pending repair.

**Fix.** It uses the lower of the logged count and the latest round's.

**Cost.** A round must open between the change and the removal.

**Test.** `test_removal_does_not_rely_on_a_replica_count_that_no_round_has_had` in
`tests/operations/test_command_checks.py`.
