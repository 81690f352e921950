# A restore counted a paid claim twice, and `verify` trusted prepaid refunds

- **Found by:** a tester who did not write the code, by reading. The state machine showed both.
- **The claim:** A settlement of lost rounds is added to the spending, and lowers its key's claims. The budget's copy of their sum was renewed only by the next round, so that round could pay less, or not train.
  `PoolState.add_lost_payments` now lowers both. Test: `test_claim_that_a_lost_round_has_paid_is_not_released_again` in `tests/protocol/test_deferred_pay.py`.
- **`prepaid_amounts`** lower the refunds of a restored period. They cannot raise anyone's pay, and come from settlements that no record has.
  `verify` now refuses them without such a period, and otherwise lists them as not checked. Test: `test_verify_rejects_a_forged_refund_input` in `tests/protocol/test_claim_refunds.py`.
