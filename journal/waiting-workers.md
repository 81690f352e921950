# Taking waiting workers off the coordinators

## Problem

At 20,000 workers, a coordinator with its etcd used about 450 CPU-seconds per round for 45,000 log
entries. Workers' long polls had also caused three poll quotas, `Retry-After`, whitespace heartbeats, an
accept loop that searched raw bytes for the token, a replaced garbage collector and a second hedging
engine. Commit 2b7f596 has all of them, with the closed-loop benchmark and `log_throughput.py`.

## Where workers wait

| Option | Assessment |
|---|---|
| A front-end process per coordinator | Protects the log, but the machine keeps the CPU cost and the descriptors. Not built. |
| Polling through an HTTP cache | Needs another component by default, and results differ by key. Immutable responses got `Cache-Control` anyway. |
| Storage nodes relay | Chosen. Workers connect to them anyway, and their number grows with the pool. |

Storage nodes are less trusted, and a false opening would make a worker fail its audit. So the pool
signs status, header and opening together. The worker's own result is unsigned; it is only displayed.

## Two collapses

I expected one hedging engine with a token budget to be enough. It was not: each of 20,000 clients has
its own full budget.

| Trigger | Effect | Fix |
|---|---|---|
| All workers sent their first requests within 5 s. | Each hedged after 0.5 s, on new connections. One coordinator dropped 26,000 abandoned requests, and used about 40 CPU-seconds in the first minute. | Reservations are spread to 2,000 a second, and a worker's hedge waits for a random part of that time. |
| The machine saturated at the reveal deadline, and relays went stale. | All workers fell back to the coordinators, which kept the relays stale. 133,000 connections, and no recovery in 3 minutes. | Workers retry relays for a time that grows with the pool, about 50 s at 20,000. Before the deadline, a poll lasts up to 30 s. |

With both fixes but before the longer polls below, the whole benchmark on 8 cores still did not finish:
the load generator took three quarters of them. I did not repeat that run.

## CPU

Most of it was etcd, and most of that was read barriers, each a Raft write, which ran back to back.

| Change | Measured alone |
|---|---|
| An applied proposal counts as a barrier; barriers are 20 ms apart; followers take records from the watch; batches are up to 100 ms apart far from a deadline | Not separated. The commit window's column below has their sum. |
| The leader is polled once a second, not ten times, while records arrive | Idle follower: etcd 11.8% of a core to 8.6%, coordinator 3.2% to 1.5% |
| Polls last a twentieth of the time to the next deadline | Not separated |
| `GOMAXPROCS=1` for etcd | 8.6% to 5.7%. Not kept: it would serialize the large batches after the seal. |

`benchmarks/coordinator_load.py --commit-window-s 120 --reveal-window-s 60`: five coordinators, 20,000
workers, 400 validators and 50 storage nodes, plain HTTP, on an idle 32-core machine. Three alternating runs:

| | 2b7f596 | 34b95f0 |
|---|---|---|
| Busiest coordinator with its etcd, CPU-s | 185, 178, 187 | 56, 60, 59 |
| The leader's etcd in the commit window, CPU-s | 110, 107, 110 | 16, 16, 16 |
| Deadline to the last statement, s | 3.8, 3.5, 4.0 | 3.4, 3.3, 3.6 |
| Slowest status read, s | 0.29, 0.19, 0.55 | 0.60, 0.49, 0.60 |

The slowest read became slower. I did not find out why; Python's own collector is a candidate.

One round with the default windows, 540 s, cost 112 CPU-seconds on that idle machine; the slowest status
read took 0.91 s. On a machine with a load average of 60-70 it cost 248, only 13,339 reveals were in
time, and finality took 89 s, but the pool recovered by itself.

`benchmarks/failover.py` on that loaded machine, ten kills and ten pauses of the leader with each of
three and five coordinators: the first new receipt came within 0.82 s, and the slowest commit took 1.7 s.
