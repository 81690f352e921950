# A restore revived tokens and validators

**Found by** a review of the code. A rotated storage token and an old peer token worked again, and validators
that had left or were ejected were drawn at once.

**Cause.** The restore took token versions from whichever `pool.toml` survived, and `storage_version`, from
which peer tokens derive, from the backup. It also counted storage processes, not hosts, when it asked whether
the running nodes must have seen the last round.

**Fix.** A restore moves `storage_version` beyond 2^20 per round, gives every node that token version, counts
hosts, and pauses the pool. A planned move keeps the tokens and does not pause. Rotating only if the directory
has no record of changes was rejected: the manual copies that record without `pool.toml`.

[Stakes](k15-restore-revives-stakes.md) and [held-out batches](k15-restore-without-record-of-changes.md) needed
fixes of their own.

**Cost.** Every restore needs new `storage-files` and a `pool resume`.

**Test.** `tests/operations/test_restore_sequences.py::test_restore_revives_no_token_and_pauses_the_pool`. The count of hosts and its test
were removed in 3b1a312: [the log archive](../log-archive.md) bounds the lost rounds instead. See
`tests/operations/test_log_archive.py::test_restore_refuses_an_archive_from_before_a_round_that_storage_has_seen`.
