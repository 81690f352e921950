# A storage disk from a snapshot vouched for an outdated archive

**Found by** [an independent check](../records-check.md), which replaced the only node's archive with an earlier copy.

**Cause.** A restore trusted a state if the nodes that did not answer could not form a write quorum. That assumed that a node which answers has kept what it acknowledged.
A rolled-back disk has the same bytes as one that was never written again.

**Fix.** A disk changes only while its process is stopped. A node reports whether its process has received a state, and the first round that it saw. If an answering node has
not run since the state, one further host counts as silent, unless the bucket answers. So three stopped disks of three suffice, and so do two running nodes, but not two
stopped ones or a single one. Those need `--archive-is-current`. The rule also covers a new disk that is not yet filled, and a node that was stopped during its removal.

**Not built.** A witness file in the pool directory is an outdated `usage-limits.json` again, and usually shares the snapshot. Inode numbers show a copy, but not a block-level
snapshot. Trusting no restarted node would need the option after every power failure.

**Cost.** A pool with one storage node needs the option whenever that node has stopped too. A write quorum of rolled-back disks is not detected, unless a node has seen a later round.

**Test.** `test_rolled_back_disk_does_not_vouch` and the three after it in `tests/operations/test_outdated_archives.py`.
