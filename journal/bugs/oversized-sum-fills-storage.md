# One validator filled every storage disk with refused sums

**Found by** a tester who did not write the code.

**Symptom.** A staked key uploaded a sum as large as the free space, for a task that did not exist. Each node answered
`not_assigned`, and kept the file until a finality that could no longer happen.

**Cause.** To save a round trip, the first eight sums of each validator were stored without asking a coordinator.

**Fix.** The exception is removed: a coordinator checks every claim, including its size, before the body is read. A validator has at
most two concurrent uploads per task and node, because claims with different digests all pass until one is logged.

**Rejected.** Bounding the size and deleting a refused file. A validator can upload the digest of an accepted sum, whose only copy the
deletion would remove.

**Cost.** Not measured: one round trip from the node to a coordinator before each sum and gradient.

**Tests.** `test_sum_without_a_task_is_refused_before_its_body` and `test_one_task_admits_two_concurrent_sums` in
`tests/storage/test_hostile_uploads.py`; `test_refused_uploads_of_a_validator_take_no_disk_space` in `test_merging.py`.
