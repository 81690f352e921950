# K26: false floating-point reports delayed rounds for free

In version 5 they still cost no stake, but [no round waits for them](../row-repeats.md).
Test: `tests/protocol/test_colluder_delay.py`. The rest of this file describes version 4.

- **Found by:** a review of the code and the journal.
- **How it showed:** Colluders force reviews in every round, which delayed a simulated round by about 5 s.
- **Cause:** An honest validator that measures a crafted update can send the same report.
- **Fix:** None. One attempt shortens the delay, and lets colluders set scores. The other ejects honest validators, and colluders evade it.
- **Test:** Its expected failure was removed in 4d4390f, since version 5 has no reviews. The delay is covered by
  `tests/protocol/test_colluder_delay.py::test_colluders_add_at_most_a_second_or_lose_stake`.

## Attempt: no reviews for an overruled dissenter

In a prototype, a validator that reviews had overruled on three updates opened no further review. That takes no stake. In a round
of `benchmarks.simulate_rounds --strategies force_reviews`, with one seed, it identified all 60 colluders and nobody else.

| Overruled validators' divergences | Seconds to finality | GB per validator | Scores |
|---|---|---|---|
| Count, and open reviews (today) | 9.55 | 2.64 | right |
| Count in the median, and open no review | 3.10 | 0.93 | some wrong |
| Are ignored if a quorum of others reports | 5.59 | 1.58 | right |

But workers choose who is overruled. In a pool of 40 validators, one round of unstable updates marked the honest one whose device rounds
differently. In a committee with six colluders, its dissent then opened no review, and 12 of the round's 50 stable updates got false
scores, against none today. If 10% or 30% of the validators round differently, the risk per leaf grows from 1.2e-5 to 1.1e-4 or 1e-3
(calculated). That trades wrong pay for 4 s of a ten-minute round, so the prototype was dropped.

## Attempt: eject whoever was overruled on an update that passes its replay

An honest update is stable: on six steep models, two simulated devices differed by under 0.01 tolerances. So dissent on a replayed update
looked like proof of a lie, and the rule takes no stake. A prototype applied it to the records of the real state machine with scripted
validators. It only counted the ejections, which did not affect later rounds.

**Colluders evade it.** The default scale of `benchmarks.simulate_rounds --strategies force_reviews`, with one seed, and the next round's audits:

| The 60 colluders falsify | Updates on which someone was overruled | Seconds to finality | GB per validator | Colluders ejected |
|---|---|---|---|---|
| Nothing | 0 | 3.10 | 0.93 | 0 |
| Every divergence | 13,087 | 9.55 | 2.64 | 45 |
| Only those of their own keys' copies, a fifth of the updates | 2,629 | 5.19 | 1.35 | 0 |

A third of the delay remains, at no risk, since a copy fails its replay.

**It ejects honest validators.** My guess that only a trained update passes was wrong: for a key with held pay, a lead of two replays
suffices. Of 100 validators, 15 passed every audit without a replay, and 10 honest ones rounded differently. Of 1,000 keys, 200 trained for 20 rounds,
and then submitted unstable false updates for 20 more, which the simulation accepts as it does copies.

| Seed | Audits of those updates | Passed | Honest validators ejected, of the 10 | Colluders ejected |
|---|---|---|---|---|
| 0 | 211 | 0 | 0 | 0 |
| 1 | 206 | 2 | 5 | 0 |
| 2 | 195 | 2 | 2 | 0 |
| 1, with honest replays only | 718 | 0 | 0 | 0 |

Each such ejection also raises the colluders' share. A lead of six for these audits would make that rare, but not impossible, and would not stop
the evasion. The ledger would also have to keep the dissenters of every pending update. The rule was dropped.

## Not built

| Option | Why not |
|---|---|
| Withhold an overruled validator's whole pay | The same workers could then take every round's pay of such honest validators. The delay stays. |
| Pinned kernels as the arbiter | A colluder claims another device. Refusing those excludes GPUs and ARM. |
