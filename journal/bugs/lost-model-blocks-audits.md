# One audit without its model stopped all audits

**Found by** a tester who did not write the code. With one model lost and one storage node down, none of 12
later updates was audited.

**Cause.** A validator downloaded an audit's model while it held its replay lock. The search ends only when
every node has answered, and the replay outlived its round.

**Fix.** Downloads happen before the lock and the budget are taken. A model's download continues across
rounds, and is cancelled after a round that did not ask for it. Cancelling the blocked replay at each opening
was rejected: an unfinished audit is assigned first, so it would block again.

**Cost.** Not measured: a validator holds the starting model of each waiting audit in memory, once per audited
round.

**Test.** `test_endless_download_of_a_lost_model_blocks_no_other_audit_and_ends` in
`tests/validator/test_replays.py`.
