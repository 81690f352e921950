# A restore from an outdated bucket issues rounds again (open)

**Found by** [an independent check](../records-check.md), which cut a storage node from its bucket and then lost the node and the coordinator.

**Cause.** The pool continues while the bucket fails, and the bucket cannot record its own outage. The restore took it for current.

**Fixed part.** It paid a settlement twice, ignored `--last-opened-round` if no round was lost, and used the bucket unasked when the storage nodes were merely stopped.
Now only a bucket that is named as the source replaces the nodes, the output says so, and `settle` asks for the last number.

**Open part.** Without `--last-opened-round`, the rounds of the outage are issued again. Waiting for the bucket would stop the pool in each of its outages.
Always requiring the option would revoke every address and stake after an ordinary loss.

**Test.** `test_outdated_bucket_reissues_no_round` in `tests/operations/test_outdated_archives.py`.
