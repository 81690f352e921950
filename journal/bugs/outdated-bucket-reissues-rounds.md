# A restore from an outdated bucket issued rounds again

**Found by** [an independent check](../records-check.md), which cut a storage node from its bucket and then lost the node and the coordinator.

**Cause.** The pool continues while the bucket fails, and the bucket cannot record its own outage. The restore took it for current. It also paid a settlement twice,
ignored `--last-opened-round` if no round was lost, and used the bucket unasked when the storage nodes were merely stopped.

**Fix.** The bucket never replaces a quorum of nodes by itself. The restore refuses, prints the time, round and settlement of the bucket's state, and needs
`--archive-is-current` or `--last-opened-round`. After either, `settle` asks for the last number. A first fix only printed a warning, and still reissued the rounds.

**Not built.** Waiting for the bucket would stop the pool in each of its outages. A lease of some rounds would bound the rounds, but not the acknowledged addresses and
stakes. Always requiring `--last-opened-round` would revoke every address and stake after an ordinary loss.

**Test.** `test_outdated_bucket_reissues_no_round` in `tests/operations/test_outdated_archives.py`.
