# A deposit cancelled a validator's `leave`

**Found by** a tester who did not write the code. After a deposit of 1, a key that had left was drawn again,
as the fourth validator under `quorum_size` 2.

**Cause.** A deposit replaced the stake by one without `release_round`, and the command checks the quorum only
for new keys.

**Fix.** That of [the returned stake](returned-stake-is-credited-again.md): a retirement is final.

**Cost.** A validator that has left needs a new key.

**Test.** `test_released_stake_cannot_back_a_new_seat` in `tests/protocol/test_machine.py`, which had required
the return.
