# Following release 0.3.0 as a user

Each check ran once, on 32 cores with a load average of 60 to 200.

| Check | Result |
|---|---|
| `scripts.check_upgrade` from 2b7f596 and from 93f4bf7 | Both pass. The second pool had a budget, a settlement, pending pay and an unfinished audit. All pay vested, and the settlements add up to the spent amount. Both old backups restore and upgrade. |
| A wheel; a git URL; servers without torch | The demo passes. Clients from the second and servers from the third ran rounds behind the nginx example, with streams. |
| The guides with `pythia-14m`, and the custom loop of 0.2.0 | They work. |
| A worker written from the HTTP guide, without Hearthline | It was paid under open training. |

## What they found

- **Workers and validators of 0.2.0 exit when they reach a new coordinator**, even one that refuses to serve. After a stop in
  mid-round, restarting only the old servers ran empty rounds. The guide now says to restart all nodes.
- **The formula of a row gain is not enough.** The HTTP worker's first update had a false row. I suspected the formula, but the
  cause was the attention that transformers uses by default. The guide now names eager attention.

  | `pythia-14m`, 8 rows | Largest difference from `measure_row_gains`, in nats; the limit was 0.015 |
  |---|---|
  | float32, SDPA | 0.011 |
  | float32, eager | 0.000014 |
  | float64, either | 0.000013 |

- **`pool upgrade` fitted the replays to `evaluation_time_ms`**, which is three times what `init` measures. A default pool
  got 1 replay per validator instead of 2. The live check missed this because its shards are short; comparing the changelog
  with the code showed it. The changelog also asked for the raise of `evaluation_budget` that the command already makes.
- [One round with slow steps made the next commit late](commit-window-use.md#a-ratio-below-1-predicts-nothing).

A worker that joined late in a commit window [committed late](commit-window-use.md#arriving-late).

## Two cores

In a fresh clone of 9ed0330 under `taskset`, while the machine's other cores had other work, `scripts/test` passed: 1,908 tests in 47 minutes,
with 70 CPU minutes. The three fault scenarios use a fifth of those, and no other file over 7%. The longest test was the
[demo's](demo-size.md#a-regression-in-version-3), with 436 s.
