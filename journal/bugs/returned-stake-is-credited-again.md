# A deposit revived a returned stake

**Found by** a tester who did not write the code. After the operator had returned a stake of 1,000,000,000, a
deposit of 1 gave the key a stake of 1,000,000,001.

**Cause.** A stake counted as returned only from its `release_round`. A stopped pool never reaches that round,
and the manual says to return the stake at once.

**Fix.** From version 4, every deposit for a retired key is refused.

**Cost.** A validator that was retired by mistake needs a new key.

**Test.** `test_released_stake_cannot_back_a_new_seat` in `tests/protocol/test_machine.py`, which had required
the return.
