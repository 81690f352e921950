# Refunding diluted pay

**Problem.** A round's budget is shared by all accepted updates, and an update can be accepted without training. Beside
90 or 1,000 keys that never vest, 10 honest keys kept 14% or 1.4% of their pay. The attacker gained and lost nothing.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Outcome |
|---|---|
| Pay audited keys first | One shard buys the standing. Worse, it misprices an honest launch: of 20,000 new keys, the first 533 audited would take nearly the whole budget. Before their audits, 1,000 newcomers and 1,000 Sybils look the same. |
| Award everyone the full rate, and limit only what vests | Pending Sybil awards use up `total_budget`. |
| Keep each key's award per round, and scale the survivors' | Exact, but unsafe. A key trains in one quiet round (award 1), and cheats in a round that its own Sybils dilute (award 0.01). The audit draws the honest update 99% of the time, and the false one is scaled to 1. |
| The same, with samples in proportion to the undiluted award | In an oversubscribed pool, pay per round is constant while the undiluted award varies severalfold. Cheating in weak rounds would then pay, without any Sybil. |
| The same, keeping every update's sketch | Hundreds of MB per checkpoint. |
| **One claim per key and period, with its own sample** | Chosen. All claims of a period get the same share, so a sample in proportion to the shortfall is also in proportion to the refund. The refund is pending, and is audited with that sample. |

A Sybil that has passed an audit can receive a refund, and then forfeits it. So a period stays until its refunds are
audited, and divides them again.

## Measured

`python -m benchmarks.sybil_pay`: the real state machine, 7 validators, 10 audited keys, a newcomer, a key with quarter
shards, and 15 attacked rounds. Two runs: `--full-reward-workers 14`, and 4 with `--seed 1`. Pay is relative to no attack;
other amounts are in shards' pay.

| Sybils | Worst audited key, and the newcomer | Destroyed | Attacker's cost | Rounds until nothing is pending |
|---|---|---|---|---|
| 100 or 1,000 never train | 1.000 | 0 | 0 | 28, 91 |
| The same, with new keys in each round | 1.000 | 0; see below | tickets | 37, 164 |
| The same, with a tenth of the honest gain | 0.989-1.000 | up to 1.8 | 0 | 28, 91 |
| 100 first pass an audit | 0.938-0.949 | 9-11 | 85-90 | 28 |
| 1,000 first pass an audit | 0.927-0.934 | 11-13 | 986-989 | 88-227 |

### Trained shards against false updates

The last two rows mix two effects. In one round of 15, the Sybils really train, and a full pool shares its budget with them as
with any newcomers. The benchmark now has a second control, in which they submit only those shards. The same two runs:

| Audited Sybils; their false gain | Lost to their trained shards | Lost to their false updates | Worst full-shard key, against that control | The key with quarter shards |
|---|---|---|---|---|
| 100; honest | 9.8-10.1 | 0.0 | 1.000 | 1.000 |
| 1,000; honest | 11.1 | 0.0 | 1.000 | 1.000 |
| 100 or 1,000; a tenth | 9.8-11.1 | at most 0.2 | 1.000-1.013 | **0.860-0.930** |
| 100 or 1,000; threefold | 9.8-11.1 | at most 0.0 | 0.997-1.000 | 1.046-1.140 |

So full shards lose nothing to false updates. I had expected no real loss at all, but the control exposed one: audited Sybils
moved the median that pays partial shards by its whole bound of 1.33. Scoring revision 2 takes the median of the reference workers alone, which
nobody else can move. Using it only as a lower bound would bias partial pay upward, and keep the gain from raising it.
In the same runs, the key with quarter shards then had 1.000-1.010, like all others.

## What it costs and misses

- Pay is delayed until the Sybils' audits end. A stopped pool must run them.
- With 20,000 keys in an oversubscribed pool, a checkpoint grows from 14 to 26 MB, and from about 23 to 45 ms.
- Keys that took part in different rounds of one period get the same share. A change of 5% in the number of awards
  starts a new period, but only while there are fewer than four.
- A refund does not return a lost slot. In one run with 1,000 new keys per round and free tickets, the key with quarter
  shards lost its slot, and earned 0.13.
- When a period's audits end depends on the secret audit queue, so `verify` could only bound each refund by the key's shortfall and
  the pool's forfeits. From scoring revision 2, the record names the periods that ended, and `verify` repeats the ledger's own code to the unit.
  It still trusts that moment, and the limit of a `total_budget`. A pool that was diluted under revision 1 keeps only the bounds.

## Slots

Keys that never vest held up to 80% of the slots for as long as they waited for their audit. Holding no slot for unaudited
keys would let a flood of tickets evict a whole honest launch. Instead, an unaudited key's slot is not renewed while reveals
fill 90% of the capacity, so that one ticket buys four rounds.

## Finality

With claims, `finalize_round` for 20,000 keys took 0.26-0.43 CPU seconds, against 0.22-0.27 on a quieter machine. It waits
mostly for memory: each pass over the keys costs 10-20 ms.

| Change | Gain by itself |
|---|---|
| Encode the body into the previous round's buffer | 38% of the digest, about 45 ms |
| Hash the body in chunks instead | None. I had expected it to equal the buffer. Dropped. |
| No list of draws per award | Those lists probably caused a 0.2 s garbage collection in one round of four, which has not recurred. |
| Build awards with the results; one pass over the standings; cache audits' comparisons | Not measured separately |

Four rounds each, side by side on a busy machine: 0.21, 0.57, 0.59 and 0.21 s before; 0.40, 0.26, 0.20 and 0.27 s now.
The best case is unchanged. Whatever only the next opening needs, about 0.1 s with the checkpoint, could follow the publication.
