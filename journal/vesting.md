# Vesting

**Problem.** A replay identifies honest work, but 400 validators can replay about 3,200 of a round's
20,000 shards, and each audit needs several of them because 15% collude. Pay must wait for an audit
without every update getting one.

## What the state keeps

The first design kept each pending update's shard and sketch, and drew one at the audit. At 20,000 keys
and 30 rounds that is about 100 MB per checkpoint (calculated). Weighted reservoir sampling gives the same
distribution with two samples per key. The draw then happens before the audit, so its seed is never
disclosed: a key that knew its sample was false could stop training at once. The cost is that `verify`
checks transfers against audits and pending totals, but cannot repeat the choice of targets.

Samples are drawn in proportion to the award, so an audit passes with the honest share of the amount as
its probability. Without collusion, no strategy can then expect more than its honest awards, even if
nothing is held back. The held half makes cheating a strict loss, and is the collateral that allows
smaller audits. An amount is frozen when its audit starts, since colluding auditors see the target.

## Options

`devtools/vesting_study.py` with 2,000 keys, 40 validators, 8 replays each, 300 rounds and one seed. 365
keys cheat. A false update earns 1.5 honest awards, and passes if all of its auditors collude. Pay is per
trained update, relative to honest work.

| Auditors: first, with collateral | Half held | Cheats in 10%, 50% | Cheats once vested | Vested by 65 operators that never train, in honest awards | Longest wait: newcomer, first round's keys |
|---|---|---|---|---|---|
| 2, 2 | no | 1.00, 1.01 | 1.02 | 461 | 16, 13 |
| 6, 6 | no | 0.97, 1.00 | 1.00 | 0 | 51, 39 |
| 3, 1 (the prototype's) | yes | 0.96, 0.77 | 0.77 | 31 | 11, 20 |
| 6, 1 | yes | 0.96, 0.71 | 0.70 | 0 | 21, 39 |
| **6, 2** | **yes** | **0.95, 0.70** | **0.53** | **0** | **30, 39** |

Three auditors are not enough for "exactly zero". With one later auditor, nobody could contradict a
colluder, so passing an ally would carry no risk; with two, the lie meets an honest replay unless both
collude. The smaller audit depends on the held amount and not on a flag: otherwise one tiny honest update
would buy a 2% chance at a large false balance. None of the simulated strategies does that, so the rule
changed no figure beyond noise (0.89, 0.65 and 0.56 without it).

With 20,000 keys of which 210 cheat, a newcomer's first pay vested after 14 rounds (at most 16). When all
20,000 start together, the median is 19 and the last waits 38.

## Rejected without a run

- *A lottery for departed keys* (audit with probability b/T and pay T) makes honest keys lose awards. They
  stay in the queue instead, whose order is amount times squared age, so a small amount gets its turn.
- *Pausing at a stop rule* would leave pay pending forever, since audits run in rounds. A stopped pool
  opens rounds with capacity 0 until nothing is pending.

## Rules in version 5

A worker's reward is *pending* when its round is final. While all pending audits fit into ten rounds of the budget,
each reward gets its own. Otherwise, a key's rewards share one: the state machine keeps two secret
samples of the updates since its last audit, each drawn in proportion to its reward.

Each opening starts audits within the validators' budget, ordered by amount times squared age, and times 16 until a key's
first audit. Every second one goes to pay that includes the last round's, so keys that have left cannot take them all.

| Audit | Result |
|---|---|
| Passes | The key's held amount and half of the audited amount vest. The other half is *held*, and enters the next audit's draw with the second sample. A single replayed reward vests whole. |
| Fails | Everything pending is forfeited. |

A round with more work than its reward covers pays less than the full rate. Once 98% of that shortfall is audited,
the forfeits of such rounds are *refunded* to their other keys as pending pay, up to the full rate. Other forfeits,
and those of at most 2% of these rounds' pay, return to the budget.

An audit needs the lead `first_audit_size`, or only `audit_size` if the key has a held amount of
at least a quarter of the audited one. Validators' pay, and rewards under open training, vest at once.
