# Row checks that unrevealed commitments cannot thin

**Problem.** The commitments divided the row checks, down to 0.15 rows per member. At that floor, noise with false gains got
weight 10 times in 16, and anyone could cause it by committing without revealing.

| Option | Result |
|---|---|
| Admit only the workers that get a whole row | 72 per validator. 100,000 workers would need 1,400 validators. |
| Divide by the reveals, after the seal | Earlier waves have their weights by then, and the work would be on the critical path. |
| Give the k-th reveal the evidence of a round with k commitments | Nothing is ever thinned, but the sum is harmonic: about four budgets in a full pool. |
| **A whole row for as many first reveals as the budget covers** | At most 1.85 budgets. A pool that has room for all reveals checks a row per member of each. |

Unrevealed commitments can still reduce six rows per member to one, and the slice to 24 tokens. With more reveals than
that room, the last ones get the floor, as before. The added rows are computed on arrival, and grace allows for them.

A row is now a gradient, which counts as three passes instead of two. The default budget grew from 25 to 32, and the slice's
share shrank from 1/4 to 2/11. Up to 50 workers per validator, slice and rows then stay within 2% of version 2's.
