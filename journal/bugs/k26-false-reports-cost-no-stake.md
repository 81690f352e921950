# K26: false floating-point reports cost no stake (open)

- **Found by:** a review of the code and the journal.
- **How it showed:** Colluders force reviews in every round, which delayed a simulated round by about 5 s.
- **Cause:** An honest validator that measures a crafted update can send the same report.
- **Fix:** None. The attempt below shortens the delay, and lets colluders set scores.
- **Test:** Expected to fail:
  `tests/protocol/test_open_pay_bugs.py::test_validators_that_force_reviews_are_ejected`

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

## Not built

| Option | Why not |
|---|---|
| Withhold an overruled validator's whole pay | The same workers could then take every round's pay of such honest validators. The delay stays. |
| Pinned kernels as the arbiter | A colluder claims another device. Refusing those excludes GPUs and ARM. |
| Eject a validator that was overruled on an update that later passes its replay | The most promising: on six steep models, two simulated devices differed by under 0.01 tolerances for an honest update. But that proves no bound, the ledger would have to keep dissenters for many rounds, and colluders could still lie about their own keys' false updates. |
