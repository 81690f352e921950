# A backup's restore used an older copy of the archive

- **Found by:** a tester who did not write the code.
- **How it showed:** One storage node stopped in a round. The operator paused, recorded a deposit and took a backup, and the other disks were lost.
  The restore preferred the stopped node's copy, and lost the round, the deposit and a parameter.
- **Cause:** It compared only the opened rounds, so the archive won every tie. The archive's files also won over the backup's.
- **Fix:** The backup gets a version like an archived state's: rounds, storage version and log index. The later source supplies the ledger and the
  files. Whether anything can have followed it is a separate question, so a later backup also completes a complete archive.
- **Rejected:** Using the backup on every tie. A paused pool's archive can be days later than a backup of the same round.
- **Test:** `tests/operations/test_restore_sources.py::test_later_source_wins_between_two_rounds`
