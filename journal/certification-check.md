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
- **Lazy auditors.** A record shows both sketches of each sample, so a later audit of that update can be answered without training.
- **`/metrics`** may still [hint at sampled partial shards](bugs/sample-leaks-before-reveal.md).
