# Noise was accepted and merged while the model learned a script

Version 5 has replaced these limits by [deferred pay](../deferred-pay.md), and their tests have moved. The rest of this file describes version 4.

- **Found by:** the study of K22's fix.
- **How it showed:** Up to 2% of `noise` was accepted while the shard test was off. Directly after half of the rows became Thai,
  14 of 100 were, and three of them had weights of 211 to 1,023.
- **Cause:** Noise gains up to 0.7 nats on a new script. Its limits followed the gains of earlier rounds, or a sixteenth of the honest gain.
- **Fix:** In version 4, the baseline has a noise limit: 45% of the lowest gain of the round's reference updates. An update under it both on
  held-out text and on its own rows has no weight. It has credit only if it passes the shard test.
- **Calibration:** With 20 draws of one or three references, accepted noise reached 40% of that gain. Honest full shards had at least
  61% with three references; with one, 43%, and 99.8% had 49%.
- **Measured on new seeds:** Of 1,800 attempts, none was merged, against 10 under version 3. 1,967 of 1,968 honest full shards were paid.
- **Failed attempts:** A limit on the own rows' gain alone: honest shards with few new rows had 13-29% of the references'. Half of the
  limit for pay while the shard test is off still accepted 7 of 1,000.
- **What remains:** 6 of those 1,800 passed the shard test by chance, and got a pending reward that needs its own replay. A zero
  would also hit honest shards without a new row.
- **Partial shards (open):** The limit first shrank with a partial shard, whose honest gain can be 10%. A tester who did not write the code got
  noise merged by declaring 8 of 768 sequences. Weight now needs the whole limit, which 12 of 240 merged honest partial shards miss. Pay still needs
  only the share, or those would earn zero. In that script, the public adapter with random signs reached two thirds of the reference's held-out gain:
  17 of 90 attempts got a pending reward, and 4 weight 1. No limit on the gain can separate the two: one that zeroes noise at two thirds also
  zeroes an honest partial shard at 10%. Nor can the excess, since the shard test is off exactly when an honest excess is near chance, and
  8 rows have a larger standard error than a whole shard. Refusing partial shards in those rounds would take the pay of slow honest workers.
  That leaves the replay, which comes after the pending reward.
- **Test:** The noise limit and its tests were removed in 4d4390f, since only replays and standing now give weight:
  `tests/protocol/test_deferred_pay.py::test_false_update_is_not_merged_and_does_not_vest_by_the_audit_of_another`,
  `tests/protocol/test_deferred_pay.py::test_round_after_an_addition_defers_only_the_pay_of_newcomers`
