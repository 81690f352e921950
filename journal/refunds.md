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

The last two rows are almost entirely the one round of 15 in which the Sybils did real work.

## What it costs and misses

- Pay is delayed until the Sybils' audits end. A stopped pool must run them.
- With 20,000 keys in an oversubscribed pool, a checkpoint grows from 14 to 26 MB, and from about 23 to 45 ms.
- Keys that took part in different rounds of one period get the same share. A change of 5% in the number of awards
  starts a new period, but only while there are fewer than four.
- A refund does not return a lost slot. In one run with 1,000 new keys per round and free tickets, the key with quarter
  shards lost its slot, and earned 0.13.
- `verify` checks that a refund is within the key's shortfall and the pool's forfeits. It cannot repeat the periods, which
  depend on the secret audit queue.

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
