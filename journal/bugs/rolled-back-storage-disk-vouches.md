# A storage disk from a snapshot vouches for an outdated archive (open)

**Found by** [an independent check](../records-check.md), which replaced the only node's archive with an earlier copy.

**Cause.** A restore trusts a state if the nodes that do not answer cannot form a write quorum. That assumes that a node which answers has kept what it acknowledged.
A rolled-back disk has the same bytes as one that was never written again. The restore refuses only if a node has seen a later round.

**Remedy.** Start every storage node before a restore. If the only holders are rolled back, move their `log-archive/` away and restore a backup.

**Test.** `test_rolled_back_disk_does_not_vouch` in `tests/operations/test_outdated_archives.py`.
