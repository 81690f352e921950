# A second restore forgot what range exports had paid

**Found by** a tester who did not write the code. A restore lost rounds that a range export had paid, and `settle`
counted them as spent. After a second restore of that backup, the pool could spend their budget again.

**Cause.** The first settlement lists only the backup's awards. The lost rounds' budget and refunds were counted by
its log entry, and a restore reads only its file.

**Fix.** A restore repeats the entry's rule for a first settlement of exports that has no address, which is how one
of lost rounds looks.

**Cost.** If the second backup is older than the first, the rounds between them are counted twice, so the pool can stop
before its budget is spent.

**Test.** `test_second_restore_keeps_the_exports_of_lost_rounds` in `tests/operations/test_restore_sequences.py`.
