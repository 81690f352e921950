# The independent check of certification

A tester who had written none of certification read its rules, and tried to get a false update merged or paid and to cost an honest key its pay.

| Find | State |
|---|---|
| [Three channels showed the sample before the reveals](bugs/sample-leaks-before-reveal.md), and long commit windows let a partial shard outlast it | Fixed |
| [Honest claims were cut off by `total_budget`, or evicted by a flood](bugs/claims-lose-room.md) | Fixed |
| [A new key that fails a test on purpose avoids dilution](bugs/failed-test-avoids-dilution.md) | Fixed |
| [A last round with more work than reward can still cut off its own claims](bugs/claims-lose-room.md) | Fixed |
| [Commitments to short shards ended the wait for honest replays](bugs/short-shards-end-the-wait.md), in a second check of the last rule changes | Fixed |
| [A pool that merged nothing trained for a fraction of its reward](bugs/unmerged-rounds-drain-budget.md), likewise | Fixed |
| [Untested copies dilute honest claims](bugs/untested-copies-dilute-claims.md), likewise | Fixed |

All came from reading, and were then shown on the real state machine. The escape by a long commit window is a calculation, with a test of the parts' size.
No find was a wrong rule about weight. The bound rests on a secret, and the leaks were in older code that had never needed to keep it: task IDs, token counts and error codes.

## A running pool

Four validators, 24 vetted keys and a reference worker ran six rounds with shards of 32, `certification_size` 8 (nine samples) and `fallback_rounds` 1.
A false update was 0.9 times the trained one. The killed validator restarted at once, 22-24 s before the commit deadline.

| Round | Event | Result |
|---|---|---|
| 1 | A validator is killed after the cutoff | All 18 replays arrived; 25 of 25 merged |
| 2 | Eight honest keys send 8 sequences | Their three samples were confirmed; 25 of 25 merged |
| 3 | Eight keys cheat, four with partial shards; another validator is killed | Four refuted, one of them partial; fallback |
| 4 | The same keys cheat again | `unsettled_refutation` |
| 5 | All are honest | `failed_audit`; five cheaters were vetted again by votes |
| 6 | All are honest | Certified; the other three cheaters failed their audits |

None of the 16 false updates had weight or passed an audit. No honest key forfeited, no validator was penalized or excluded, and `verify` passed.

## Hostile answers

In 50 random histories (458 rounds), a fifth of the validators answered 70% of their replays with zeros, ±2^53, one true and one false sketch, or
noise around the tolerance. Attackers committed 1, 2, 7, 8 or 63 sequences. There was no exception, `verify` accepted every record, no honest
auditor was excluded or slashed, no honest key forfeited, and no unvetted key's false update had weight.

## The black-box check

[It](../benchmarks/independent/README.md) now derives standings, fallbacks, weights and releases from the documents, and sets `certification_size` to 1, so
that a small run merges unreplayed updates. Two of its rules went with the product's: equal values are no longer merged once, and no limit excuses a missing weight.
Its bound on work also allows a validator's share of the announced replays. Those start before any commit, so a record does not show them all:
the old bound failed for one validator with 74 evaluations, in a round where two keys had reserved without committing.

The short run passes. A run with 13 validators, about 150 keys and five faults was stopped after six of nine rounds, before the `defector` keys cheated. Its checks of
certification, pay and validators reported seven standings, which were the check's error: it ignored a withholding from before a key was vetted. With that corrected, they report nothing.

## Ideas that were not tested

- **A fallback costs one key.** An update with an excessive norm earns nothing and gets no audit, so a vetted key can send one in every round for free, until it is sampled.
  That is the known price of one vetted key per 20 rounds, without even a risk to pending pay.
- **Disputes without exclusion.** An ally can offset its update by 0.9 of the tolerance, and a colluder report 0.3 on the other side. The sample is disputed, but the accusation
  is too close to be false. With 30% of the keys, that would take about 14 settlement audits per round from 400 validators. It delays vesting, and costs the ally its weight.

## A third check: refunds, early closing, shorter grace periods and jobs

| Find | How | State |
|---|---|---|
| [Colluders locked a false leaf behind a backlog](bugs/short-grace-locks-false-leaf.md) | Simulated | Fixed |
| [The times of reports showed whether a partial shard was sampled](bugs/sample-leaks-before-reveal.md) | On a running pool | Fixed |
| [An early close cut off the sample of slow validators](bugs/early-close-cuts-sample.md) | Simulated | Fixed |
| [Vetting ignored the shard length of the audited job](bugs/vetting-ignores-audited-shard-size.md) | Random histories | Fixed |
| The black-box check accepted any `claim_amount` | Read | It now bounds each refund by the full rate, but does not recompute it |

The first and third find have one cause: a rule that saves time trusted an estimate of speed, which an attacker or another machine can falsify.
My first guess for the leak, the request counters, was wrong: staked validators use streams, whose calls are not counted by route. With the fix, the first 0.1 s had 5 or 6 entries, whether or not the key was sampled.

### What held

- **Money.** 220 random histories (6,200 rounds) had 338 job changes, also in mid-round and between the training modes, 66 abandoned rounds, 140 rounds with refunds of claims,
  and 260 extended commit windows. Up to half of all updates failed a test, 60% of the pools had a `total_budget`, and some reused held-out batches. In 23, rounds were lost with `SkipRounds`; no real restore ran.
  After every round, spending equalled pending plus vested pay, and was within `total_budget`. `verify` accepted every record. No key vested more than its full rate, none that always cheated vested anything,
  no honest key failed an audit, and no honest validator was penalized. In two histories, an honest claim was released short: [the known issue](bugs/claims-lose-room.md) of a spent budget.
- **Running pools.** Two runs of `bench` had 30 and 40 workers, of which a quarter and 30% attacked, and 8 and 9 validators with one and two colluders. Both had five rounds, a sample, early closing and a
  `total_budget`. The second had a paused validator. Neither had a violation.
- **The extension for replays.** Keys that reserved 1 ms before each deadline moved it once, from 10 s to 60 s, and then no further. By the code, its length depends on the auditors' queues and not on the sampled keys.
- **Early closing and slots** (read). It needs a message from every slot, and a worker reserves before it downloads the round's model.
- **Failing a test on purpose** (read, and in the histories) never raises a rate.

### What remains

- **Slow validators.** Four of 40 that just met `evaluation_time_ms`, 13 times slower than the others, earned 21% of the others' pay, against 56% without the shorter grace period. None was penalized.
- **Lazy auditors.** For 30 of 80 later audits (150 workers, 12 validators), a record already showed both sketches. A copy earns the audit's pay without work. It repeats a sample's answers, [also false ones](bugs/lazy-auditors-repeat-false-sample.md).
- **Open training** (read). Crafted updates make honest scorers lose their right to a vote, which [restores the plain median](open-screening.md) for that round.
- **Not tried:** colluders that accuse only in the last wave, beyond the existing strategies; training on reused held-out batches.
