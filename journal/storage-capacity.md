# What one storage node carries

The goal was 50 nodes of 4 cores for 20,000 reveals of 2.2 MB under TLS. **It is missed.**

## Roofline

At the peak each of 50 nodes gets 19 reveals per second. Each is received three times and sent nine
times (two copies, seven readers): 123 MB/s in and 370 MB/s out, or 52 ms for twelve transfers. The
test machines' links carry 340 to 377 MB/s, so the link alone has no slack. Encrypting 2.2 MB takes
0.9 ms, so the processor should have plenty.

It does not, because of Python. With 2,000 workers on five dedicated machines, 80 ms apart:

| Version | Result |
|---|---|
| One process (e666b4a) | Collapse at 70 MB/s out and 30 in; acknowledgements took over 30 s. Polls that were far too short used 70% of the event loop. |
| TLS in child processes, longer polls, fewer probes (b034454) | Reads alone fill the link. The loop saturates at 70 to 100 MB/s in; about 15% of the reveals were refused. |

Ingest costs the loop about 10 ms per MB, and a read 2.5. The profile of ingest is flat: 47%
interpreter, 32% kernel, 6% encryption of outbound copies, 4% hashing, and 16,000 calls per reveal.
Ingest would have to be spread over several processes, or leave Python.

## Each change by itself

Milliseconds of the event loop's thread per 2.2 MB, one node on loopback. Repetitions differ by 20%.

| Change | Read | Read on a new connection | Kept |
|---|---|---|---|
| Read cached files without a thread (`RWF_NOWAIT`) | 4.0 to 3.4 | 8.7 to 7.9 | yes |
| TLS in three child processes (a busier machine) | 4.5 to 2.3 | 10.4 to 3.2 | yes; the children add 4.3 and 9.8 |
| `sendfile` to the children | 2.3 to 2.3 | 3.2 to 3.3 | no |
| uvloop in the node | 2.3 to 2.3 | 3.4 to 3.1 | no; 7% less for ingest |
| Higher `malloc` thresholds; write buffers of 3 MB | no gain | no gain | no |

I expected uvloop and `sendfile` to matter. The kernel had no TLS module to try. Reads also take turns,
one chunk per iteration of the loop, so that a saturated node delays readers before it makes reveals
late; I did not measure that alone.

## Against 0.1.0

`python -m benchmarks.storage_burst`, ported to 2b7f596, alternately with seeds 1 to 3. Nodes and clients
share one idle machine with 8 cores, and the data is in memory.

Three nodes at half of the goal's load, as with 100 nodes
(`--nodes 3 --workers 140 --burst-s 10 --early-workers 460 --processes 4`):

| | 0.1.0, two copies | Now, three copies |
|---|---|---|
| Refused | 0 | 0 |
| Acknowledgement p99, s | 1.17, 0.72, 1.19 | 0.74, 0.36, 0.43 |
| CPU s per node | 7.0, 6.3, 7.3 | 10.3, 9.4, 9.7 |
| Step to finality, s | 0.26, 0.12, 0.10 | 0.51, 0.29, 0.23 |
| Mean to the last worker's model, s | 5.3, 4.6, 5.0 | 6.7, 5.4, 5.4 |

The last two rows are worse. Four processes compute all 600 models here, so the last one says little
about storage. Sends of the mean are now paced at `storage_bytes_per_s` instead of two at a time, which
would have idled the link for a round trip per distant worker.

Six nodes with 40 MB updates on 1 Gbit/s, at the load per node that `plan` allows
(`--nodes 6 --link-mbit-s 1000 --update-mb 40 --workers 21 --burst-s 10 --early-workers 0 --readers 1
--voters 2 --margin-s 0.4 --processes 4`). One transfer takes 0.34 s.

| | 0.1.0 | Copies share the link | **Copies yield to reveals** |
|---|---|---|---|
| Refused, of 21 | 2, 0, 0 | 5, 1, 1 | 4, 0, 1 |
| The earliest of those began, s before the deadline | 0.52 | 0.92, 0.52, 0.30 | 0.36, 0.20 |
| Acknowledgement p99, s | 9.0, 9.5, 8.2 | 4.3, 5.0, 6.8 | 5.3, 5.8, 5.9 |
| Seal, s | 2.2, 2.0, 2.4 | 2.5, 2.8, 3.7 | 2.9, 3.6, 3.4 |
| Mean to the last voter, s (roofline 0.7) | 2.4, 2.6, 2.3 | 1.1, 1.0, 1.2 | 1.0, 1.1, 1.1 |
| Step to finality, s | 2.8, 2.8, 3.0 | 1.8, 1.7, 1.9 | 1.9, 1.5, 1.8 |
| Mean to the last worker's model, s | 9.1, 9.0, 9.2 | 6.1, 5.6, 6.3 | 6.0, 5.6, 6.1 |

- Copies are two thirds of the inbound bytes. Holding them back in the last ten transfer times costs
  the seal about 0.3 s, and leaves only refusals at the limit of the link. Busy clients sent those late.
- Voters get the mean sooner because relays forward while they receive, with a fan-out of 2 instead of 4.
- Finality is sooner because every node builds the model, so 160 MB of model and velocity are not sent.
