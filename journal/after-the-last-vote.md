# From the last vote to the workers' results

With 100,000 workers on 105 machines, the final batch was stamped 11.2 s after the deadline, but the median worker had its result at 14.3 s.
**Two stalls of the coordinators' loops are gone. Each gain is measured on a replayed log, and neither end to end.**

## Where the time went

From the nodes' logs and the workers' histories:

| Seconds after the deadline | Event |
|---|---|
| 11.2 | The final batch is stamped. |
| 12.1 | The writer has applied it. |
| 12.3, 12.4, 12.6, 13.4 | The four surviving coordinators have applied its confirmation. |
| 13.3 to 14.6 | The first worker of each home has its result; the median one follows 0.2 s later. |

I had suspected the checkpoint, the database, garbage collection and the next opening. All of them already wait for the results.
But a coordinator woke all homes' calls in one loop iteration, and encoded every reply before it sent the first: 7 µs and 1.2 kB per worker.
A quarter of the workers explains only 0.2 s of that second. Homes repeat their calls elsewhere after 0.6 s of silence, so the final batch probably
sent them all to the first coordinator that recovered, and its next stall to the second. That is inferred from the code; the run did not count repeated calls.

## Results in order

`Archive` now releases 1,000 results per loop iteration, in the order of the calls. Keepalives continue, and a coordinator answers its own homes before repeated calls.
CPU seconds for 200 concurrent calls of 500 keys in one process, without sockets; three alternating runs:

| | All at once | In order |
|---|---|---|
| Until the first reply can be sent | 0.66, 0.67, 0.67 | 0.01, 0.01, 0.01 |
| Longest stall | 0.66, 0.67, 0.67 | 0.01, 0.03, 0.01 |
| All replies | 0.66, 0.67, 0.67 | 0.67, 0.74, 0.70 |

## Postings before finality

In one final batch of 1.26 s, claim shares took 0.27, awards 0.23, standings 0.24, deferrals 0.11, hashing the evidence 0.10 and refund claims 0.06.
All but the hash depend only on the scores, the replays and state that an open round leaves unchanged. `Postings` and `Renewal` therefore compute them on copies,
in slices of 1,000 workers, while validators sum and vote. The final batch adopts the copies if their inputs are equal, and otherwise computes them by the same code.

CPU seconds after the deadline in `benchmarks.state_machine`, with equal digests, at a load average near 100. With 100,000 workers, the two runs of each pair were simultaneous.

| | Before | After |
|---|---|---|
| **100,000:** the final batch | 1.65, 1.14, 0.86 | 0.40, 0.21, 0.20 |
| Its preparation | 1.49, 1.11, 0.64 | 2.90, 2.07, 1.43 |
| All | 4.81, 3.57, 2.26 | 4.82, 3.50, 2.39 |
| **20,000:** the final batch | 0.13, 0.14, 0.17 | 0.10, 0.08, 0.07 |
| All | 0.51, 0.56, 0.57 | 0.70, 0.66, 0.60 |

Three earlier pairs with 20,000 workers varied more: 0.58, 0.53, 0.62 against 0.59, 1.13, 1.07 in all.
The work has moved, and has not shrunk. In the real run, 2.0 s lay between the scores and the final batch; what does not fit there still delays the results.
The longest slice takes 0.1 s. Copying an account also copies its list of parts, which these logs of two rounds keep short.

## Not done

| Option | Why not |
|---|---|
| Keeping the hashed JSON of each result | It would save about 0.15 s per coordinator (calculated), for 120 MB of new memory during the vote. |
| Comparing whole rounds with `coordinator_load` | On five shared cores, one run refused 1,780 of 60,000 commits and the next 24,837. They are not comparable. |
| A faster restart | Not attempted; it [took 24 s](log-backlog.md#whole-commands). |

In the real run, two coordinators also logged that the transaction with the round had not returned for 5 s. Results do not wait for it, but queries of the database are refused meanwhile.
