# The disk of an interrupted recovery won a later one

- **Found by:** a tester who did not write the code. The [new recovery](replaced-coordinator-elects-stale-log.md) had introduced it.
- **How it showed:** The source of a recovery crashed twice, and the pool continued without its disk. When that disk returned in a restart of all, it became the source, and later writes were lost.
- **Cause:** An only member raises its term without any other member's vote. Its disk then had a higher term than the recovery that replaced it.
- **Fix:** Before a source starts, every coordinator stores the term of that recovery, which is 2^20 above every term that any of them has stored. The source starts in that term.
- **Wrong guess:** I saw this case during the design, and dismissed it as too rare.
- **Cost:** One durable write per coordinator and recovery; not measured.
- **Test:** `tests/replication/test_recovery.py::test_source_of_interrupted_recoveries_does_not_win_after_a_later_recovery`
