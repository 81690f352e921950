# Pay for partial shards

**Problem.** A partial shard's credit is its gain times its share, and its gain is already smaller. A slow worker therefore
earned a fifth per sequence. Paying the plain gain would reward splitting work among keys.

Pay per sequence, relative to full shards of 64, on the tiny model:

| Rule | 1/8 | 1/4 | 1/2 |
|---|---|---|---|
| The credit | 0.18 | 0.35 | 0.60 |
| 0.9 x share x the full shards' median; 40 rounds of another seed | 0.90 | 0.90 | 0.90 |
| **The same, and at most the own credit / share** | **0.81** | **0.84** | **0.87** |

The first and last rows are from `python -m benchmarks.partial_pay --seed 909`, over 30 rounds. I had expected the limit to affect
only useless updates. It costs nothing in the first five rounds, but later a short shard's own gain is often near zero. It stays,
because an update without gain would otherwise earn the median.

## Moving the median

`python -m benchmarks.sybil_pay` gives Sybils a tenth of, or three times, the honest gain. Pay of a key with quarter shards,
relative to no attack:

| Sybils | Median over audited keys | Also within a factor of 1.33 of the reference workers' |
|---|---|---|
| 100 or 1,000 unaudited, lowering | 1.00 | 1.00 |
| 100 audited, lowering; raising | 0.48; 1.25 | 0.82; 1.07 |
| 1,000 audited, lowering; raising | 0.69; 1.04 | 0.87; 0.98 |

Full shards got 0.93-0.96 in the audited cases. A majority of audited keys costs only one shard each, which a pool with room even
pays for, so I added the second limit. Without attackers it would have applied in 2 of 38 rounds. With fewer than three audited
keys, the reference workers' median is used, and without those, that of all keys. Scoring revision 2 [prefers the reference workers](refunds.md) always;
the three shares then earned 0.82, 0.85 and 0.87.

The record has one bit per update for the audited keys, so `verify` can check one round alone. From round 1, it checks the bits too.
