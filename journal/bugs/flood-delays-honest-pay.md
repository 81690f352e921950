# A flood of noise withheld most of a full round's pay for hundreds of rounds

- **Found by:** a reviewer who did not write the code, with two scenarios of release 0.5.0's tests that had been changed for [one rate](../one-rate.md).
- **How it showed:** In the state machine with 8 validators:

  | Scenario | Release 0.5.0 | At first | Now |
  |---|---|---|---|
  | 30 honest keys, and 60 new noise keys in each round: each round's honest awards, against no noise | 100% | 36% twice, then 75% | 36% twice, then 95% |
  | 8 honest keys that are due 112,500 each, 8 false pending updates, and 100 noise keys in one round: the honest awards | 56,250 to 69,230 | 7,894 | 7,894 |
  | The same: the first refund, while the honest keys keep training | Round 5 | Round 174 | Round 7, up to 106,854 |

- **Cause:** Noise shared its first rounds at the common rate, and that share was refunded only as its keys failed their audits, of which they get 1 in 65.
  The refund also waited for the audits of the honest awards, which ranked low because they were diluted.
- **Fix:** [A few audits now limit the whole flood](../flood-limit.md), also in the rounds that it has already diluted. An award ranks by its shortfall too while a refund waits for it.
- **What remains:** The awards of a flood's first two rounds are low until that refund. 5% waits for the flood's last audit, and a lasting flood takes 1%.
  A bounded cost, equal pay and no delay [cannot all hold](../one-rate.md#what-cannot-be-had); release 0.5.0 exceeded `round_reward` instead.
- **Tests:** `tests/protocol/test_floods.py`. Release 0.5.0's exact figures remain as expected failures: `test_flood_of_failed_tests_does_not_delay_the_refund_of_other_claims` there, and
  `test_claims_of_sybils_dilute_no_pay_before_their_audits` in `tests/protocol/test_deferred_pay.py`.
