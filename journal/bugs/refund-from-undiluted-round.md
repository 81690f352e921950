# A round of honest work cost 1.35 times `round_reward`

- **Found by:** a tester who did not write the code, on the day that the ledger of version 6 was written.
- **How it showed:** Round 2 was diluted and honest. Five of its keys vested their awards, and then failed the audits of an undiluted round. Round 2's other keys got those forfeits as refunds: 334,614 beside awards of 999,991.
- **Cause:** A failed key's forfeit was attributed to each period up to the key's awards in it, including those that had vested. The simulator bounded only the pool's total.
- **Fix:** A period records how much of each key's awards has vested, and takes only the rest of a forfeit. An award with its own audit counts exactly, for its round. A shared account mixes rounds, so its vested pay counts for the oldest periods.
  `verify` repeats this from the transfers. The simulator asserts that the periods never count more as forfeitable than the key has pending or deferred.

  | Rejected | Why |
  |---|---|
  | Attribute by the failed audit's round | A shared account's sample names only one of its rounds. |
  | Limit the periods to the key's balance at the failure | That balance includes the later, undiluted awards. |
  | Count all vested pay for the oldest periods | A key whose earlier pay vests while its false update awaits an audit would cancel the others' refund, also in a small pool. |

- **Cost:** With shared accounts, the last case remains: if a key passes an audit that covers pay from before a period and then fails, up to that vested amount returns to the budget instead of being refunded. A key that passes no audit after its award is unaffected.
  A period from version 5 does not know what had vested before the upgrade, so it keeps the old attribution for that pay.
- **Tests:** `tests/protocol/test_round_cost.py`: `test_forfeit_from_an_undiluted_round_is_not_refunded` and `test_vested_pay_of_an_earlier_round_lowers_no_refund`.
