# A stopped validator in a small pool

**Problem.** With one of three validators stopped, a SmolLM2-135M round waited 230 s. A member's grace lasts until a validator
that just meets `evaluation_time_ms` would finish, which is three times as long as the others need. Votes and sums also wait for
it before they draw a replacement. All of that repeats in every round.

| Option | Outcome |
|---|---|
| Lock once a majority of the pool has reported | Safe, but the slowest supported validator would never be paid. |
| The same, for a member that has answered nothing yet, or that missed the last round | A slow member's votes close before it answers, so it looks the same, and could never return. |
| **The writer logs who has no stream** (`ValidatorsOffline`) | Chosen. A slow validator keeps its stream. Older logs have no such entry. |

An offline validator loses its grace only to reports from a majority of the whole pool. Such a majority wins every dispute, so no
wrong score becomes possible. Any answer, or a new stream, ends the mark. Pools with more than one committee log nothing: a leaf's reporters
are rarely a majority there, and a writer that lost its streams would cause many draws.

Seconds from the deadline to finality in the simulator, six seeds each. Evaluations take 15 s, and `evaluation_time_ms` is 45 s.

| Workers | All three run | One is stopped | The same, with the entry |
|---|---|---|---|
| 4 | 42-51 | 275-387 | 46-64 |
| 12 | 62-91 | 402-511 | 86-108 |

The live SmolLM2 round was not repeated. A validator that stops after an answer still delays that one round.
