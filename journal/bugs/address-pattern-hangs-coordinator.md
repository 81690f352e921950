# One payout address hung a coordinator

**Found by** a tester who did not write the code.

**Symptom.** With a common pattern for e-mail addresses, an address of 40 letters stopped the event loop.

**Cause.** The state machine ran the operator's pattern with `re`, which backtracks without a bound, before the rate limit.

**Fix.** A coordinator matches the address after the rate limit, in a thread, with the `regex` package and a timeout of 0.1 s. From
version 4 on, the state machine runs no pattern.

**Rejected.** Keeping the check in the state machine too: a timeout there is not deterministic, and without one, an address
that is logged just after a change of the pattern could hang every replica. RE2: existing patterns may use lookarounds.

**Wrong guess.** `regex` rejects 200 letters at once, so it seemed to need no timeout. With an `@` after them, it reaches the timeout.

**The same kind.** One rewarded key could use up the address changes of all, and add 50 rows a second to every snapshot. It now
has 20 changes, then one per 100 s. Anonymous keys can still add two rows a second per coordinator, and nothing deletes them.

**Cost.** One more dependency on servers.

**Test.** `tests/coordinator/test_address_patterns.py`.
