# A key without a commitment filled every storage disk

**Found by** a tester who did not write the code.

**Symptom.** A new key signed a reveal for round 10^9, sent a piece, and closed the connection before the refusal arrived. The
node kept every piece until its restart. With all disks below their reserve, no round ended.

**Cause.** A node stores a reveal while a coordinator checks it, so that an outage cannot make it late. A disconnect cancelled the
check but kept the upload for resumption. The limits counted uploads, not bytes.

**Fix.** An interrupted upload keeps its check, and a refusal drops it. Uploads whose check has no answer share 1 GiB, or a quarter of
the free space (`storage/unchecked.py`). That covers a coordinator outage too, and makes a limit on the declared size unnecessary.

**Rejected.** Dropping an interrupted upload that has no answer yet: honest uploads could not resume during an outage. Reserving the
declared size: requests without a body could take the whole limit.

**Cost.** Not measured. While no coordinator answers, a reveal beyond the limit gets `overloaded`, unless it is the first one at
the node that logged its commit.

**Tests.** `test_interrupted_reveal_is_dropped_when_its_refusal_arrives` and
`test_unchecked_reveals_take_a_quarter_of_the_disk_at_most` in `tests/storage/test_hostile_uploads.py`.
