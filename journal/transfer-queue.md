# The order of a storage node's transfers

## Problem

Five mechanisms decided what a busy node did first: a turn lock, a priority for reveals, a pause of copies,
pacing of the mean, and hedges in the client. Reads took turns, so all slowed down together, were hedged, and
opened connections. 1,000 unread responses held 1.3 to 1.7 GiB. A reveal whose bytes had arrived 0.7 s early was
late if the node read them late.

## One queue

Every transfer but a reveal waits for a turn per chunk, in the order of its start. Copies may overtake reads by
1 s, and reads a worker's mean by 3 s. I rejected a limit on whole responses: a few slow readers would hold every
slot. Only a chunk that waits for its socket holds one. The 1,000 unread responses added 162 to 239 MiB
with chunks of 256 KiB and TLS buffers of 64 KiB. Both have grown since, and a connection costs about 0.3 MB.

A reveal is stamped with the kernel's time of its last data (`TCP_INFO`). That alone was not enough: after a
pause, the heartbeat's timer fires before any socket is read, so it now waits until those are.

A second request needs a failure, or a wait of four times that of other nodes, and a token per faulty node. The
old budget refunded every hedge that won, which under overload is most of them.

## Large updates on saturated links

With 40 MB updates on 63 nodes at 1 Gbit/s, the seal came 16.4 s after the deadline, at 40% CPU. Reproduction, seeds
1 to 3, with four to six variants at once on 32 idle cores:

    python -m benchmarks.storage_burst /dev/shm --nodes 9 --workers 100 --update-mb 16.1 \
        --link-mbit-s 400 --readers 3 --early-workers 0 --voters 1 --processes 2

| | Variant | Seal, s | Refused |
|---|---|---|---|
| A | 16 reveals copied at once | 18.5, 14.3, 24.8 | 10, 0, 0 |
| B | 3 at once, and previews passed around the copyset | 9.7, 12.4, 9.8 | 6, 0, 0 |
| C | B, and copies pause later | 8.4, 15.6, 8.2 | 8, 0, 0 |
| D | C, and no second upload at the send-by time | 13.4, 10.6, 7.9 | 0, 0, 0 |
| E | C, and a node with a backlog redirects | no result, 6.4, 5.8 | 2, 1 |
| F | D and E | 7.3, 6.0, 5.0 | 1, 1, 0 |
| **G** | **C, and the sender states the backlog that it accepts**; two runs per seed | **6.1, 5.2, 5.3; 9.0, 8.1, 7.3** | 4, 0, 1; 3, 0, 0 |

I expected the pause to be the cause; C shows no gain. In E and F, uploads that began 2 to 4 s early were refused,
probably after too many redirects. In G a sender accepts more with each move, and stops moving when time is
short; its refusals all began in the last 1.4 s. D refuses least, but loses a reveal that began by the send-by time
if its node then fails. G keeps the second upload, but only a nearly idle node takes it, so that protection lapses
while all nodes have a backlog.

## CPU

`python -m benchmarks.storage_throughput DIRECTORY`, alternately with 93f4bf7 on idle cores and a disk:

| CPU ms per reveal | 0.2.0 | Now | Ratio of medians |
|---|---|---|---|
| 2.2 MB, three copies, seven reads | 94, 105, 103 | 69, 66, 72 | 0.67; **the goal of 0.6 is missed** |
| 40 MB (`--update-mb 40 --previews --readers 3 --reveals 1 --clients 1`) | 1,420, 1,450, 1,563 | 853, 940, 873 | 0.60 |

| Change by itself, at 2.2 MB | ms |
|---|---|
| No TLS child processes (a prototype) | 76 to 65 |
| One product for checksum and sketch, with the new verifying hash | 3.4 to 2.3 |
| Fewer passes for a preview | 8.5 to 4.9 |
| asyncio, uvloop, uvloop with aiofastnet | 80, 75, 75; runs differ by 10 |
| Chunks of 512 instead of 256 KiB | 75 to 67 |
| Writes of 1 MiB instead of 512 KiB | 75 to 68 |

aiofastnet's gain is within the noise. It stays because it has one write buffer, which a limit can cover. Its loop
factory does not patch `connect_accepted_socket`, which I noticed only in a profile. The rest is 35% kernel, 32%
interpreter and 14% encryption. Measure on a disk: tmpfs lacks `RWF_NOWAIT`, so every chunk needs a thread.

On a RAM disk, with one copy of 40 MB and 8 cores, one process receives 247, 218 and 261 MB/s, and eight receive
1,451, 1,346 and 1,478. `verify` spends 4.7 ms of its event loop per 2.2 MB on a busy machine, which allows
465 MB/s.
