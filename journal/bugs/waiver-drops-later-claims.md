# A waiver deleted honest keys' deferred pay

- **Found by:** a tester who did not write the code.
- **How it showed:** After the `last_waived_round=2` that `status` advised, five of twelve honest keys lost their claims of rounds 2 and 3. An audit that merely did not end in its first round had the same effect.
- **Cause:** A claim whose sample was of a waived round was dropped whole, so that no noise would be paid.
- **Fix:** A waiver ends a claim's audit only after it has stalled twice. A later round of the claim is audited instead. Otherwise the claim vests, or stays deferred until its key is proven if it failed a test.
  Only a refuted sample is still dropped.

  | Rejected for a claim that failed a test | Why |
  |---|---|
  | Vest it | A waiver would pay a flood of noise. |
  | Drop it | Honest updates fail tests too. |
  | End its audit at the first stall | In a simulated pool with slow replays and no lost model, two false claims of 30 vested. |

- **Tests:** `tests/protocol/test_waived_claims.py`.
