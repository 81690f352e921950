# The restore of a second backup issued rounds twice

**Found by** a tester who did not write the code. After an older and then a newer backup were restored, rounds
29 and 30 were final twice, with the same seeds and other models.

**Cause.** A restore recorded its skip only in the manifest of the backup that it used. The bound from another
backup's age assumes one round per commit window, which that skip had broken.

**Fix.** Each restore appends its round, time, storage version and used batches to `usage-limits.json`, and a
later one continues from there. Every round in that file or in a settlement is also a lower bound for
`--last-opened-round`.

The round alone would not suffice: empty rounds between the two backups used no batch, but the first restore
skipped batches for them. Batches are recorded by segment, because two histories can have different lists of
segments.

**Cost.** Each further restore skips at least one more round. Restores of two backups in two directories still
know nothing of each other.

**Test.** `test_restore_continues_beyond_the_restore_of_an_older_backup` in
`tests/operations/test_restore_sequences.py`.
