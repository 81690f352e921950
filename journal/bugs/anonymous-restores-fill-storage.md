# Incomplete anonymous restores filled a disk

**Found by** a tester who did not write the code.

**Symptom.** Twelve incomplete `PUT /v1/blobs/DIGEST` of the training file took a node with a 256 MiB disk down.

**Cause.** The limit counted 32 requests, whatever their size. Slow senders could also hold all 32, and all 64 uplink probes.

**Fix.** Concurrent restores share a quarter of the free space; a larger blob runs alone, and needs twice its size free. At the limit,
the slowest request is cancelled instead of the newest being refused (`service/eviction.py`). Probes use the same class.

**Rejected.** One upload per digest: a slow sender could then block the restore of a blob that is really lost.

**Cost.** Not measured. Under contention, a restore below 250 kB/s may have to start again.

**Unchanged.** A complete upload of a recorded blob can still add one further set of copies, on its rendezvous nodes.

**Tests.** `test_incomplete_restores_are_bounded_and_block_no_other` and `test_stalled_probes_block_no_other` in
`tests/storage/test_hostile_uploads.py`.
