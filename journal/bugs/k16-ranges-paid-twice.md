# Range exports could be paid twice from two machines

**Found by** a review of the code. Two machines could export overlapping ranges, each as a file to pay.

**Cause.** The command recorded its exports only for its own user. The ledger cannot record them, because
anyone may read a range.

**Fix.** A range is only a report, and needs `--allow-overlap`; only `settle` writes a file to pay. The first
`settle` still reads the ranges that release 0.3.0 recorded. This reverses [the earlier
choice](../range-exports.md).

**Cost.** A script that pays from ranges fails with an error that names `settle`.

**Test.** `tests/coordinator/test_range_exports.py`.
