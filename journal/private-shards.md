# Private shards

A shard used to follow from the round's shard seed and the worker's public key. Training is
deterministic, so a cheater could train a victim's shard, add its own valid proof and commit first.
In `benchmarks/independent/` it was paid in 4 of 4 rounds, and the victim was the duplicate in all 4.
The wrong assumption was that the earlier commit is always the original.

| Option | Verdict |
|---|---|
| A secret training order | No format change, but the sequences stay public, and every custom loop must shuffle. |
| Zero both duplicates, or split their credit | Not tried: the victim still loses. |
| A verifiable random function of the shard seed | Not tried. It allows one shard per key, but keys are free, and it needs a new primitive. An Ed25519 signature is not unique, so it does not qualify. |
| **A `shard_nonce` in the signed commit** | Chosen. One integer per commit, and no extra model pass. |

The worker library takes 53 bits of an HMAC of the pool ID and the shard seed under the private key.
A restart gets the same shard, and another pool that repeats the seed learns nothing. A restore
skips round numbers, so no disclosed nonce is used again. Coordinators see the nonce before commits
close; without TLS, so does the network path.

## Predicting an update without the nonce

`python -m benchmarks.shard_prediction MODEL` trains 24 shards of one key in round 1. These are the
largest cosines; the duplicate threshold is 0.9.

| Model | Sequences | With one other shard | With the mean of the other 23 |
|---|---|---|---|
| tiny | 8 | 0.24 | 0.40 |
| tiny | 64 | 0.58 | 0.73 |
| stand-in | 8 | 0.24 | 0.45 |
| stand-in | 64 | 0.66 | 0.79 |

The margin shrinks as shards grow, because each update approaches the expected one. With much larger
shards, a mean of many updates could pass the threshold and zero honest workers without any nonce.
Shards above 64 sequences were not measured.

## What grinding the nonce gains

This section is derived, not measured. A worker could already try many keys to choose among shards.
A try now costs hashes instead of a key generation, and the key keeps its reserved slot.

- **Tiny partial shards.** Choosing k of N sequences takes about N^k tries, so one or two can be
  chosen freely. With shards of 64, their credit is capped at 0.5% and 1.1% of a full shard's cap.
- **Better full shards.** The best of 10^9 shards of 64 raises the mean of a per-sequence value by
  at most about 0.8 standard deviations. Credit still comes from held-out loss, and the proof never
  prevented training on other data.
- **Cheaper proofs.** The proof's signs depend on the key and the shard seed. Keys that grind for
  the same sequence share its forward pass, but each needs its own backward pass. Within one key,
  each repeated sequence saves one row, and only a few repeats are feasible in a large training set.
- **Not the challenge.** The nonce is signed before the seed that selects the challenged rows is
  disclosed, and a second commit with another nonce is a `commit_conflict`.
