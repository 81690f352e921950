# Two directories were both told to pay one settlement

**Found by** a tester who did not write the code. Two overlapping `settle` commands both reported the same
settlement as new.

**Cause.** The lock covers one directory, and the state machine accepted a repeated settlement number without
a change.

**Fix.** From version 4, it refuses the repetition. A retried request is not affected: its idempotency key
returns the first outcome.

The second command then reports that an earlier one recorded the settlement, as if they had run in turn. A
first version failed with exit code 4 instead.

**Cost.** None.

**Test.** `test_only_one_of_two_directories_is_told_to_pay_a_settlement` in
`tests/coordinator/test_operator_commands.py`.
