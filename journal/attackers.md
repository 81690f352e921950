# Simulated attackers

**Problem.** A zero reward means little if the attack is weak, and a paid "poisoner" means little if its
update helps. The study therefore measures every poisoned update's real loss on a second batch.
The figures here are from commit 04ae8cb; `docs/scoring.md` has the current ones.

## What the first rules paid

Stand-in with its first base model, standard library, rounds 3 and 14. [The limits](scoring-limits.md)
and [the shard proof](shard-proof.md) have the fixes.

| Attack | First rules | 04ae8cb, on the reporting corpus |
|---|---|---|
| Noise, including random signs per row or tensor | 9 of 270 | 0 of 1,152 |
| Clones with cached proofs | 9 of 20 | 0 of 120 |
| Disguised clones with valid proofs | 24 of 30 | 117 of 168 |

## Attacks that were too weak

- Training on shuffled token *order* lowers the loss of a base model that has never seen code. The
  attack now shuffles the vocabulary and negates any remaining gain.
- A fixed share of buried poison had a harm between 2 and 34, depending on the round and the model. The
  attacker now measures its harm and chooses the share.
- Gradient ascent on the summed loss of both signs gave one-sided directions: 32 with one sign, -0.2
  with the other. Ascent on the weaker sign alone reached 7 to 39 on the stand-in but under 1 on the tiny
  preset. Power iteration reached 2 to 15 on the tiny preset but stalled at 1.1 in the stand-in's round 1.
  The search alternates between the last two. It can still be weak in round 1, but that did not make
  the 49 paid poisoners of one large run harmless: see [the slice](bounded-score.md#typical-sequences-and-a-wrong-turn).
- Poison on rare tokens passes the slice but stays weak under the norm limit: at most 2.7 among the paid.
  It gets 60 optimizer steps, and more may make it stronger. Only 570 of the 1,008 poisoning attempts
  were harmful by the definition in the docs.

## Other limits, on the recorded measurements

Paid updates of the attack rounds and the 100 honest rounds, judged again with one change:

| Change | Honest, of 1,356 | Noise | Copiers | Poisoners |
|---|---|---|---|---|
| None | 1,175 | 0 | 208 | 103 |
| No duplicate check | 1,175 | 0 | 374 | 103 |
| `min_score_percent` 3 | 1,185 | 0 | 209 | 114 |
| `min_z` 4 | 1,195 | 0 | 209 | 103 |
| `max_divergence_percent` 200 | 1,175 | 0 | 198 | 48 |
| `min_curvature_percent` 35 | 1,175 | 0 | 125 | 103 |

The last three look better than the defaults. They were not adopted, because this is the reporting
corpus. On the calibration corpus, honest divergence ranged from 0.3 to 2.6 times the reference's in
rounds 1 to 3, and [a longer run there](scoring-limits.md#poison-inside-the-divergence-limit) ruled out the last two.
