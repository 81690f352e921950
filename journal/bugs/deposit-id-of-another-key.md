# A deposit with another key's ID was dropped without an error

**Found by** a tester who did not write the code, as a lead. `register-validator` with a deposit ID that another
key had used exited with 0 and said "already recorded", if the key had any stake.

**Cause.** The ledger stored the IDs without their keys.

**Fix.** From version 4, it stores the key too, and refuses the ID for any other.

**Cost.** One key per deposit in the checkpoint. An ID from an earlier release has no key, so its repetition is refused
even for the right key, unless the ID is that key. The first fix accepted it for any key, which a tester found.

**Test.** `test_deposit_id_of_another_staked_key_is_refused` in `tests/operations/test_restore_sequences.py`, and
`test_deposit_id_of_version_3_is_not_acknowledged_for_another_key` in `tests/protocol/test_machine.py`.
