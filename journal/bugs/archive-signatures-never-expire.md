# A signed request to the archive was valid at every node, for ever

**Found by** a tester who did not write the code, by reading.

**Cause.** The signature covered the method, the name and the digest. A node whose token had been rotated could repeat what it had seen. A repeated write of an old state made a restarted node report that
its process had received one, and a restore takes that as proof that [its disk was not rolled back](rolled-back-storage-disk-vouches.md).

**Fix.** Each storage process has a random ID, which its listing returns. Reads and writes of objects are signed for that ID. A listing is still valid everywhere: it changes nothing, and shows only names and URLs.

**Cost.** After a holder restarts, its first write fails, and the coordinator lists again.

**Test.** `test_request_for_one_storage_process_is_valid_at_no_other`.
