# One slow holder of the archive delayed every round and failed commands

**Found by** a tester who did not write the code. With four storage hosts and one downlink of 0.8 Mbit/s, a round took 33 s instead of 6 s, and `pool set` exited with 3.

**Cause.** From four hosts on, a write needs three, and it went to exactly three. Only a failure changed the choice.

**Fix.** Once one host has answered, a call that takes twice as long, and at least 0.25 s longer, is repeated on a spare host. A host that has lagged or failed is chosen last for 60 s.
Nothing is hedged before the first answer, because the sender's own link may be the slow one. The same run now takes 7 s a round, with and without the slow link.

**Test.** `test_spare_host_replaces_a_stalled_holder`.
