# Honest claims were cut off by the total budget, or evicted by a flood

- **Found by:** the [independent check of certification](../certification-check.md), before the release.
- **How it showed:** A pool trained until `total_budget` was spent, and its remaining claims were then released as 0: in a simulation with two
  deferred rounds, 2.48 of 4.22 million earned units vested. Separately, copies that failed a test evicted honest newcomers' older, untested claims.
- **Cause:** Claims are not spent, so neither the stopping rule nor a round's budget saw them. Beyond 50,000 claims, the oldest went first.
- **Fix:** The budget keeps room for every claim. Suspect ones are evicted first.
- **The last round:** If it had more work than its reward covers, its pending pay and its own claims together exceeded the rest of the budget, and 8% of its pay was lost.
  The opening now records that rest, and all rewards of such a round fall by one factor. Lowering only the claims would have given them nothing when the rest equals the round's budget.
  Sharing had been rejected before, since Sybils that had passed one audit then cut honest pay by a third. Now it happens only in that round, and [is refunded](../deferred-pay.md#refunds-for-claims).
- **Suspect claims:** At first no room was kept for a new key's failed test, since such claims are free and could stop training. An honest newcomer's claim was then released short, or took
  another claim's room. Nothing tells it from a Sybil's before its audit, so either training waits for that audit or the claim can be lost. Training now waits, and resumes by itself.
  The estimate of the next round's cost ignores suspect claims and the last round's factor: otherwise Sybils could halve the rate with each resumption.

  | Sybils per round; replays per validator | Rounds that trained | The last of them, before and after | Honest pay per round, after |
  |---|---|---|---|
  | 0; 8 | 26 | 26, 26 | 900,000 |
  | 60; 8 | 26 | 26, 93 | 894,550 |
  | 200; 2 | 26, now 25 | 26, 118 | 896,583 |

  That is the state machine with 8 validators, 30 honest keys, a budget of 24 `round_reward` and the default `slot_retention_rounds`; one run each. Sybils could already cause such a pause with claims
  that fail no test. Those do not expire: without a reference worker, the third row's last round was 2,056.

  An independent check found that the pause is no mere delay: validators are paid for the audits during it. With 8 validators of 8 replays, 30 honest keys and a budget of 10 `round_reward`, one run each:

  | New Sybils per round | Before: rounds that trained; the last; honest pay | After |
  |---|---|---|
  | None | 11; 11; 9,559,230 | the same |
  | 40 that fail a test | 11; 11; 9,559,500 | 10; 33; 8,684,640 |
  | 40 while the shard test is off | 9; 221; 7,787,370 | 9; 225; 7,838,640 |

  Each round that trains still pays its rate, so no earned pay is lost. Three rules were considered and not built. A cap on the room brings the short release back above it. Unpaid audits
  move the cost to the validators. Refusing newcomers near the end leaves the pause for the claims that exist. `tests/protocol/test_claim_limits.py` asserts the limit.

  On a running pool with a budget of one round, two newcomers' claims of 326,336 and 350,150 vested 0 and 144,513. They are now 213,016 and 228,561, and vest whole.
- **Tests:** `test_total_budget_keeps_room_for_honest_claims` and `test_flood_of_failed_tests_evicts_no_untested_claim` in `tests/protocol/test_deferred_pay.py`;
  `test_total_budget_covers_the_claims_of_a_last_round_with_more_work_than_reward`, `test_total_budget_covers_a_newcomer_whose_first_update_fails_a_test` and `test_false_claims_take_no_pay_of_the_last_round` in `tests/protocol/test_claim_refunds.py`.
