# A backup right after a move was refused in its own directory

- **Found by:** a tester who did not write the code.
- **How it showed:** After a restore into a new directory and a backup before the next final round, restoring that backup there failed
  with "has no record of changes after the backup".
- **Cause:** A backup's entry in `usage-limits.json` was recognized by its round, and only before the entry of a later restore.
- **Fix:** The entry has the digest of the backup's database. The round still identifies the entries of earlier releases.
- **Cost:** A backup hashes its database twice.
- **Test:** Removed in 3b1a312, with its trigger: [the log archive](../log-archive.md) replaced `usage-limits.json` and this refusal.
