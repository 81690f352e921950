# An honest newcomer's deferred pay expired without any flood

- **Found by:** an independent check of the pay rules, in the simulator.
- **How it showed:** With a retention of 3 rounds and a backlog of audits, 20 new keys that left after a failed test, or failed in all 8 rounds, vested nothing. In `benchmarks.vested_pay`, 57 of 240 honest keys that submitted once were never paid.
- **Cause:** Such claims got only spare audits, which a large pool does not have, and expired by their age.
- **Fix:** They [are queued like pending pay](../deferred-pay.md#where-the-audits-come-from) unless their audits fail. They expire only if the ledger is full, or if a flood that audits have shown fills `total_budget`. All 240 keys are paid.
- **What remains:** Under such a flood, an honest claim is one of many that look alike. Auditing all of them is unbounded work, and keeping all is unbounded state.
- **Tests:** `tests/protocol/test_claim_limits.py`.
