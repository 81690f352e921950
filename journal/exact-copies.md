# Exact copies and skipped declarations

## Exact copies

**Problem.** On mixed scripts, the shard test is off for about ten rounds. The [baseline](baseline-limits.md) limits copies only
if the reference updates' own excess is above chance, which it often is not in the first rounds. Exact copies then had full weight.

The checksum and the sketch find equal updates with one dictionary lookup per reveal. They do not identify the original.

| Option | Result |
|---|---|
| Pay the earliest commit | Not built. Whoever sees an update before its commit takes its pay, as in the [black-box check](private-shards.md). |
| Pay the largest excess | Not built. In round 1, the spread is 1.3-1.5 nats, so the honest excess of about 0.1 is below one standard error. |
| Wait for a replay | Not built. It would delay finality, and a worker could cause it at will. |
| **Weight 0 for all equal updates, with their credit unchanged** | No copy changes the original's credit. Audits take the copies' pending pay. |

The costs: "paid" and "merged" are no longer the same set, and a worker that shares its update loses that update's weight. A weight
that is fixed before the second reveal stays, so the values are merged at most once. The record lists the pairs, and `verify` compares their values.

The rule applies only while the round's rules have no shard test. With one, the test rejects the copy, and the original keeps its weight.

`scoring_study attackers --behaviors clone --by-variant`, rounds 1-10, seeds 911 and 912, with a divergence limit of 1.25 times the baseline. Cells give the updates with a pending reward,
and those with over a tenth of the honest weight.

| Corpus | Honest, of 130 | Exact, of 40 | Rescaled, of 40 | Cosine 0.97, of 40 |
|---|---|---|---|---|
| Substituted alphabets | 130; 119 | 12; 0 | 12; 10 | 12; 8 |
| Three languages | 130; 117 | 17; 0 | 17; 9 | 16; 10 |

With seed 608 and 16 rounds, 48 of 192 exact copies had a pending reward, and none was weighted. No copy passed its replay. Of the 24 unweighted honest updates, 18 are the copied originals.

**Near-copies still get weight:** 37 of 160, including all 32 of rounds 1 and 2. Earlier seeds gave 8 of 240 for all three kinds, so that figure
was optimistic. Calibration chose learning rates of 0.0004 and 0.0005 here, against 0.0025 and 0.0012 on the same corpora.

### Merging equal values once

That rule took the original's weight, weighted a copy that was revealed a wave earlier, and did nothing about copies that pass a shard test by chance.
Scoring revision 2 applies in every round: equal values enter the mean once, with the largest weight that any of their reveals earns. The earliest such
commit holds it. A later leaf adds only the difference to its sum, and the record moves the weight, so no finished sum changes. A provisional sum is repeated
if two equal updates pass at once, as it is after a late false row. `verify` also compares weighted updates whose norm and gain are equal.

The same study with seeds 42 and 41:

| Corpus | Honest, of 130 | Exact, of 40 | Rescaled, of 40 | Cosine 0.97, of 40 |
|---|---|---|---|---|
| Substituted alphabets | 130; 128 | 13; 0 | 12; 6 | 12; 7 |
| Three languages | 130; 128 | 29; 0 | 28; 10 | 28; 9 |

**Pending rewards stay.** Zeroing the later commit would let whoever sees an update early take its owner's pay. No copy passed a replay, and refunds undo the dilution.

**Near-copies remain:** 32 of 160, and 28 of those in rounds 1 and 2. Three ideas, measured on 32 honest updates and 32 copies in each of these rounds:

| Idea | Result |
|---|---|
| Similar sketches | Honest updates have cosines of up to 0.95 then. A limit of 0.93 on the 16 values matches 0.06-21% of honest *pairs*. |
| The excess less a multiple of the spread | It separates by 0.3-2.6 standard deviations, against 0.6-2.1 for the excess. |
| The lowest decile of the declared gains, which the mix of scripts barely moves | 2.4-4.8, but only 0.4-1.7 in round 4. It needs another value in every report and another draw of rows against forgers. Not built. |

The independent check's 3 of 45 were no exact copies. Its copiers rescale or mix earlier updates and choose a prefix of their shard, or train on other rows.

## Skipped declarations

**Problem.** A worker that declares a low gain for unmeasured rows meets only the uniform fifth of the [draws](row-draw.md). At the evidence
floor, seven members drew 0.21 rows uniformly. Skipping pays whenever that number is below the share of compute that declaring takes.

| Option | Result |
|---|---|
| An audit also checks declared gains | Not built. A replay may differ from an honest update by `audit_tolerance`, so its gains would need a tolerance that is unmeasured on other hardware. A wrong one forfeits honest pay. |
| A false row forfeits pending pay | Not built. A new key has none. |
| A larger uniform share of the same draws | Not built. It accepts more forgers. |
| A higher floor within the budget | The capacity would fall from 287 to about 210 workers per validator. |
| **Add uniform draws up to 0.1 rows per member, beyond the budget** | The floor checks 0.25 rows instead of 0.15. The bound for a full pool rises from 1.85 to 2.05 budgets. Nothing changes above half a row. |

Pay per unit of compute at the floor, relative to honest work. It uses the exact probability of acceptance for 36 updates on Perl's manual (seed 913), and
the best of 16 strategies: 4 to 48 skipped rows of 64, each with four declared values.

| Members that check | 7 | 6 | 5 | 4 |
|---|---|---|---|---|
| Declaring takes 30% of the CPU time, as measured: before; after | 1.025; 0.976 | 1.033; 0.982 | 1.041; 0.988 | 1.064; 0.994 |
| It takes 50%, as assumed earlier | 1.120; 0.989 | 1.148; 0.995 | 1.177; 1.007 | 1.206; 1.034 |

The goal of 1% is missed only if declaring takes half of the compute and three of seven members never check.
