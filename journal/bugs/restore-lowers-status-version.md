# A restore that skipped no round could lower the status version

**Found by** the developer who checked which numbers a restore sets back.

**Cause.** The version rose only with the round number. A paused pool's version still counts pauses and storage failures, so the restore of a backup with the exact `--last-opened-round` went back. Running clients ignore a lower version.

**Fix.** A restore skips half of the versions that are left for the round. Two restores of the same backup without a skipped round still share their versions; the manual asks for a higher round each time.

**Test.** `test_status_version_rises_in_a_restore_that_skips_no_round`.
