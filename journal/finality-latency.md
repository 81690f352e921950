# From the last answer to the workers' results

With 20,000 workers on 35 machines, 1.2 s passed between the timestamp of the batch that made a round
final and the first worker's result. Two commits of the log explain about 0.3 s.

CPU milliseconds on that path, on a machine with other load:

| Step | Before | Now | Change |
|---|---|---|---|
| Finalization | 260-410 | 106-190 | The workers' results are computed and encoded during the step vote (125 ms). The cache is keyed by its inputs, so it cannot change a record. The round's memory is freed one batch later. |
| Checkpoint | 17-57 | 0 | It is built before the next batch. |
| The next opening | 73-162 | 0 | The confirming record has no batch, and the writer waits 0.2 s after it. |
| The database thread, which competes for the GIL | 580-790 | 0 | It waits for the same 0.2 s. |
| Garbage collection | 64 | 0 | None runs from 15 s before the deadline. Young collections took up to 179 ms per batch. |

In a trace of the writer, the time from that timestamp to the publication fell from 494 to 236 ms.
A worker now gets the next opening from a second poll. [Later](pipelined-appends.md), 0.2 s proved too short.

## Not kept, or not built

- Deferring only full collections: the young ones remained.
- Building the checkpoint while the log confirms the header: it hid the checkpoint, but not the opening.
- Checking signatures on threads: in a local profile they took 3% of the samples.
