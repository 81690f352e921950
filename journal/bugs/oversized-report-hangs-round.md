# Every honest report exceeded the request limit

**Found by** a tester who did not write the code.

**Symptom.** In a pool with one committee and `scoring.mode = "exact"`, 7,100 anonymous updates made each report larger than
512 KiB. The round never ended.

**Cause.** Nothing bounded the updates of a leaf, and one large declared gain doubles the width of all values of a report.

**Fix.** From version 4 on, a leaf has at most 6,000 updates; the committee's next update opens another leaf in the same wave.

**Rejected.** Lowering the capacity, which refuses honest workers. Closing the wave early: no wave can close before the gradient is pooled.

**Cost.** Not measured: one more report per member and 6,000 updates.

**Test.** `tests/protocol/test_large_leaves.py`.
