# The bucket could get a state before the objects that it needs

**Found by** a tester who did not write the code, as a suspicion after one failed restore from the bucket. That failure did not repeat, and its message was about a listed object that could not be read. The defect is real all the same.

**Cause.** Each node copied its own objects, and its state last. A node can hold a state without the rounds and files, because any write quorum acknowledges an object. It then replaced the bucket's last restorable state.

**Fix.** A head and a checkpoint name what they require, in an authenticated part that is not encrypted. A node copies one only once the bucket has all of that, from whichever node.

**Test.** `test_bucket_gets_no_head_before_the_objects_that_it_requires`.
