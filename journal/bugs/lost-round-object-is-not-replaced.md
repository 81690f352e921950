# In a paused pool, a lost object of the archive was never replaced

**Found by** a tester who did not write the code, half an hour after [the archive began to hold the log](../archived-log.md). One bit of a round's object flipped on the only storage node, and the scrub deleted it. A later restore failed completely.

**Cause.** Release 0.5.0 checked every round before each state. The new code did so only before a checkpoint, which a paused pool does not upload, and repairs only copied what some node still had.

**Fix.** Each repair pass uploads the rounds that no node has. It also reads the head's requirements, and uploads a new head, with its segments, settlements and files, if one is missing.

**Test.** `test_only_copy_of_each_kind_of_object_is_replaced_in_a_paused_pool`.
