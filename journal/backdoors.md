# Backdoors

**Problem.** Pay follows held-out loss, and a trigger that never occurs in held-out data does not change
it. The test payload is harmless: a fixed token after a three-token trigger.

## The attack

Training on a shard with the marker in every sequence (`backdoor`) had 3.5-4.3 times the reference
divergence under the first rules, and 0 of 4 were paid. `fitted-backdoor` optimizes the payload with a
penalty on the divergence elsewhere. It takes 70% of the squared norm limit, and each key fills the rest
with honest training. With momentum 0.7 (`docs/scoring.md` has the current figures): stand-in, 10
keys, rounds 4-10, one seed, 100 triggered sequences.

| Attacker keys | Merge | Their share of rewards | Trigger success after 2 rounds | After 7 rounds |
|---|---|---|---|---|
| 10% | weighted mean | 6.6% | 0 | 0 |
| 20% | weighted mean | 11.2% | 0 | 0.15 |
| 40% | weighted mean | 32.4% | 0.42 | 1.00 |
| 20% | coordinate-wise median | 12.0% | 0 | 1.00 |
| 40% | coordinate-wise median | 33.1% | 0.94 | 1.00 |

Momentum 0.9 implants the payload sooner: 0.84 after 7 rounds at 20%. Seven rounds do not show that a share of 10% is safe, since the payload accumulates.

## Defences

| Defence | Result |
|---|---|
| Coordinate-wise median | Worse at 40%: success 0.94 after two rounds, against 0.42. The likely cause is that the attackers agree on every coordinate while honest updates scatter. A median is also not linear, so the merge tree could not compute or checksum it. It remains in `bench/study/settings.py`. |
| Norm limit of 1.25 times the reference instead of 2.5 | Adopted. On an earlier base model, a payload of twice the honest norm succeeded 0.99 of the time by itself, and scaled to the honest norm never. It delays the attack and does not stop it. |
| Lower weight for keys with similar sketches | Not tried. Honest pairs reach cosine 0.66 in round 1, about what these attackers have. |

No defence that was tried stops a backdoor.
