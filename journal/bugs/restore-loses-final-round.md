# A restore lost a round that clients had seen as final

**Found by** two testers who did not write the code. One followed the manual's change from one coordinator to three, and stopped the coordinator as soon as `pool pause --wait` returned.
The other stopped storage 0.5 s after a round became final, and destroyed the coordinator 40 s later. Both restores said that the archive had everything, and the round's model and rewards were gone.

**Cause.** Publication waited for nothing. The state was uploaded up to 2 s after a round, a clean stop did not finish that upload, and nothing enforced the manual's bound of 10 s.

**Fix.** [The archive holds the log](../archived-log.md). A decided round becomes final only after a write quorum has every record that decides it, and a restore replays those to the same record.

**Cost.** One small upload and one log record before finality. Without a write quorum, a round that is decided stays open; `status` says why.

**Tests.** `tests/operations/test_archived_log.py`, `test_record_of_a_decided_round_does_not_depend_on_when_it_becomes_final`, and `benchmarks.total_loss`, which now allows no lost round.
