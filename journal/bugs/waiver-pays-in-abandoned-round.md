# An abandoned round vested waived pay

**Found by** a tester who did not write the code. Its header had a `vested_amount` of 16,476,398.

**Cause.** Finality skipped audits and refunds in an abandoned round, but not waivers.

**Fix.** From version 4, it skips waivers too, and `verify` fails an abandoned round with any transfer.

**Cost.** The pay vests one round later.

**Test.** `test_abandoned_round_leaves_waived_pay_to_the_next_round` in `tests/protocol/test_waivers.py`.
