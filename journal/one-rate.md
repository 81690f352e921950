# One rate for pending and deferred pay

## The problem

In version 5 each tier of claims divided the round's whole budget again, and later rounds paid for what was released. A tester measured a round that
[cost 1.57 times `round_reward`](bugs/round-pays-over-round-reward.md), in which a pending update earned 3.6 times a deferred one of equal credit.
Because claims were not funded, a budget could also [cut a release](bugs/lowered-budget-destroys-claims.md), and refunds needed [two mechanisms](deferred-pay.md#refunds-for-claims).

## What cannot be had

Take a round with more work than its reward covers, P credit that passed screening, and S that failed a test. If the cost is bounded and honest updates earn the same,
then no more than P / (P + S) of the budget can vest for P before S is audited. S is free to make, and auditing it costs nine replays a key.
So a flood must delay honest pay, or lower the pay of honest updates that fail a test, or raise the cost. Version 5 chose the cost.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Problem |
|---|---|
| One divisor, always | 500 stable noise keys beside 30 honest ones hold back 94% of the pay until they are audited, at 1 audit in 65. |
| Suspect claims get only what the round leaves | An honest newcomer's failed test earns 0 in every full round. |
| They always share at most half | A flood holds back half of the pay, and a launch with mostly failed tests is still unequal. |
| Their share follows the pass rate of their audits | An attacker buys passes with a few trained shards, which are paid. |
| Their claims expire when they dilute a round | Honest claims expire with them. |
| **One divisor until a suspect claim fails; then 25%, and 1% once they hold four round rewards** | Chosen, and later given [a stricter trigger](flood-limit.md). Without a flood the pay is exactly equal, and a flood holds back a bounded amount. |

A claim's amount is now money of its round, so a failed one is divided like a forfeit. That removed repricing, the debt on later budgets, and every cap on a release or a refund.
The sum of spent, deferred and reserved amounts rises only by a round's rewards, which the simulator asserts.

## Measured

The state machine with 8 validators, 30 honest keys whose round pays for 10, and 60 new noise keys in each of 6 rounds:

| | Version 5 | At first | With the first audit |
|---|---|---|---|
| Rounds in which the noise held two thirds of the pay | 0 | 5 | 2 |
| Honest pay after all audits, against no noise | 1 | 0.9999999 | within 20 units |

I had expected the first suspect audit in round 2. It came in round 5, behind older pay, so one such claim now goes first while they may dilute a whole round.

With a `total_budget` of four rounds and 40 new Sybils a round, the honest keys get 3,483,840, as without Sybils, in rounds 1-4. In version 5 the last rounds were paused, and untested Sybils cost a round.

On new seeds, with the rules as they are now:

| Study | Result |
|---|---|
| `benchmarks.sybil_pay --sybils 100 --seed 613` | False updates cost honest keys nothing under all six attacks. |
| `benchmarks.vested_pay --workers 600 --validators 40 --seed 612` | Honest keys vested every award. Keys that cheat in 1%, 10% and 50% of their rounds vested 0.97, 0.69 and 0.63 per honest update. |
| The same with `--newcomer-round 1 --rounds 40 --seed 611` | 0.95, 0.55 and 0.46. Newcomers waited a median of 16 rounds. |
| 150 random histories with commands about money, and 40 attacks on claims | No invariant failed, and `verify` accepted all. |
| 30 attacks on claims that release 0.5.0 began, 15 with repriced periods | After the upgrade, all honest pay vested unless it had expired, no false pay did, and `verify` accepted both versions' rounds. |

## What it costs

- The first two rounds of a flood are paid in full only when its keys have been audited. In a running pool without spare audits, that can take hundreds of rounds.
- In a lasting flood, honest keys lose 1% of a full round. A period would otherwise have to keep a sample for every key that it ever paid, until the flood's last audit.
- An honest newcomer's failed test then shares that 1%. It gets the common rate only if such updates are under 1% of the round ([open](bugs/flood-lowers-failed-tests.md)).
- As before, a period pools its rounds' forfeits. So the bound holds for what each round adds to the spending, while a refund can move money between the rounds of one period.

## Rules in version 6

These replace the pricing and the refunds of [version 5](deferred-pay.md#rules-in-version-5). The audit share of suspect claims and their expiry are as there, except that only claims of unproven keys without pending pay count toward the 50,000, and a key's claims expire together.

All updates of a round share the workers' part in proportion to their credit, up to the full rate. If that and the validators' pay exceed what `total_budget` leaves, both fall by one factor.

Unvetted keys' failed tests are *suspect*. They get at most the opening's `max_suspect_percent` of the workers' part, or what the other updates leave of it.
That is 100, [until audits show a flood](flood-limit.md#the-rule).

Once 98% of a period's other shortfall is audited, its forfeits and failed claims are refunded, less the share that the remaining suspect awards could get. That follows when their claims have ended.
A forfeit counts for a period only up to the key's awards in it that [have not vested](bugs/refund-from-undiluted-round.md).
Amounts of at most 2% of the period's awards return to the budget.

While all pending and deferred pay fits into ten rounds of audits, each claim gets its own. An unvetted key's full shard that earns nothing gets a claim of 0, unless the key awaits another audit.

A waiver ends a claim's audit once that has stalled twice. A later round of the claim is then audited instead. Without one, the claim vests, except in two cases:
a refuted sample is dropped, and a suspect claim stays deferred, without further refunds, until its key passes an audit or is vetted.

On an upgrade, each period of repriced claims becomes an ordinary one, and what repricing would have added counts as its forfeits. Version 5's debt on later rounds is dropped.
