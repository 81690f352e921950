# A flood of noise withholds most of a full round's pay for hundreds of rounds (open)

- **Found by:** a reviewer who did not write the code, with two scenarios of release 0.5.0's tests that had been changed for [one rate](../one-rate.md).
- **How it shows:** In the state machine with 8 validators:

  | Scenario | Release 0.5.0 | Now |
  |---|---|---|
  | 30 honest keys, and 60 new noise keys in each of 6 rounds: each round's honest pay, against no noise | 100% | 36% twice, then 75% |
  | 8 honest keys that are due 112,500 each, 8 false pending updates, and 100 noise keys in one round: the honest awards | 56,250 to 69,230 | 7,894 |
  | The same: the round of the first refund, while the honest keys keep training | 5 | 174, with 80 claims still open |

- **Cause:** Until a suspect claim has failed, `max_suspect_percent` is 100, so noise shares the round at the common rate. That share is refunded only as its keys fail their audits, of which they get 1 in 65.
- **Not fixed:** A bounded cost, equal pay and no delay [cannot all hold](../one-rate.md#what-cannot-be-had). Release 0.5.0 exceeded `round_reward` instead. The withheld pay vests once all audits have ended.
- **Tests:** `test_claims_of_sybils_dilute_no_pay_before_their_audits` in `tests/protocol/test_deferred_pay.py` and `test_flood_of_failed_tests_does_not_delay_the_refund_of_other_claims` in `tests/protocol/test_claim_refunds.py` are expected to fail.
