# A pool that restarted with empty disks replaced the archive in its bucket

**Found by** a tester who did not write the code, by reading.

**Cause.** A coordinator compared its log only with the storage nodes' copies. With those lost too, it opened round 1 again, and its state replaced the bucket's as soon as it had a higher version.

**Fix.** Each version names its log, by the digest of the first record. A node lists the bucket's version too, and the coordinator stops before round 1 and asks for a restore.
If the bucket is unreachable at first, the new log can run rounds. It then stops when the bucket answers, and no node copies anything of it there.

**Test.** `test_pool_with_empty_disks_keeps_the_archive_in_its_bucket`.
