# Drawing rows without the update's gain

**Problem.** Version 2 drew a row by its declared excess over the update's held-out gain. Rows are now drawn before the
reveal, when that gain is unknown. The first replacement was the reference's gain.

Each attacker below picks the false gains that the draw selects least. `decoy-rows` also trains one or four rows, whose true
gains attract the checks. Cells are exact probabilities of acceptance with four checks, over 72 updates in six rounds on novels.

| Excess over | `false-declaration` | In rounds 1-2 | `decoy-rows` |
|---|---|---|---|
| The update's gain (version 2) | 1.4% | 2.4% | 19% |
| The reference's gain | 9.7% | 27% | 33% |
| **The declared mean less the least passing excess, with the largest gains clipped** | 0.8% | 1.6% | 14% |

The reference's gain lags in early rounds, so a small copy can declare just that gain everywhere, and meet only the uniform fifth of the draws.
The chosen level is the largest held-out gain with which the declarations pass. Sampled runs accepted 6 and 43 of 504.

**Known seeds.** Declarations are committed before any seed exists. A worker that learns a colluder's seed can only withhold a reveal
that this check would fail, and the colluder could have passed it anyway. So a known seed removes at most that one check:

| Secret checks | 3 | 4 | 6 | 7 |
|---|---|---|---|---|
| `false-declaration`: version 2; now | 3.8%; 2.5% | 1.4%; 0.8% | 0.2%; 0.1% | 0.09%; 0.04% |
| `decoy-rows` | 27%; 21% | 19%; 14% | 10%; 7% | 7%; 5% |

**Skipped declarations.** Declaring costs as much as training. A worker can declare a low gain for rows that it does not measure.
Acceptance in 48 attempts each, divided by the remaining compute:

| Skipped | 1/16 | 1/4 | 1/2 |
|---|---|---|---|
| Four whole rows | 0.95 | 0.83 | 0.53 |
| Seven members at 250 workers per validator, revealing last | 1.01 | 1.07 | 0.92 |

The floor thus missed the goal of 1%, until it got [more uniform draws](exact-copies.md#skipped-declarations).
