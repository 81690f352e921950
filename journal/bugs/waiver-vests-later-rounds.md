# A waiver vested the pay of later rounds

**Found by** a tester who did not write the code. With `last_waived_round=3`, false updates of round 4 vested
11,531,239.

**Cause.** A waiver looked at the round of the sampled update, and released the whole tranche. A tranche knew
only its sum and two samples.

**Fix.** A tranche keeps each award's round and amount, and a proportional sample for every suffix of its
rounds. One draw per award serves all suffixes, so n awards need about ln(n) samples. A waiver vests the
covered rounds, and the rest is audited by its own sample. Tranches of version 3 count as pay of the last
round before the upgrade, unless they have one award.

| Rejected option | Why |
|---|---|
| Waive only tranches without later awards | The operator would have to waive the later rounds too. |
| Audit the rest by its latest update | A worker can predict that sample. |
| Keep every award's target | About 270 bytes per key and round. |

The first version left the new samples' models out of backups, as a review found
(`test_backup_covers_the_round_that_is_audited_after_a_waiver`).

**Cost.** With 20,000 keys and 25 unaudited awards each, the ledger's part of a checkpoint grows from 12 to 48
MB. In three alternating runs, adding a round's awards took 108-116 ms of CPU instead of 28-47, and encoding
148-189 ms instead of 27-38.

**Test.** `test_later_rounds_stay_pending_and_are_audited_in_proportion` and
`test_waiver_after_an_upgrade_vests_no_later_round_and_finally_everything` in
`tests/protocol/test_waivers.py`.
