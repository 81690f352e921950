# A round with deferred pay cost 1.57 times `round_reward`

- **Found by:** a tester who did not write the code.
- **How it showed:** After `add-data`, seven of ten honest keys had deferred pay. The other three shared the workers' whole part, and the claims came on top: 1,570,775 for a `round_reward` of 1,000,000. Later rounds then paid as little as half.
- **Cause:** Each tier of claims divided the whole budget again, so that free claims could dilute no pending pay.
- **Fix:** [One rate](../one-rate.md) for all updates of a round. Failed claims are refunded like forfeits.
- **Cost:** A flood of noise now delays a part of honest pay; that file has the figures.
- **Tests:** `test_deferred_updates_share_the_round_with_pending_ones` in `tests/protocol/test_round_cost.py`, and `devtools/simulation/pay_invariants.py` in every simulated round.
