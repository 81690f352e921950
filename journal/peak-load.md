# Version 2 under peak load

All runs used TLS and two sites 80 ms apart. `docs/performance.md` has the method and the final figures.
Commit 2b7f596 has the former harness, `plot_reports.py`, `exact-padded.toml` and `one-machine-storm.toml`.
It was not run on these machines for comparison; its 9.4 to 20.2 s at full size were without TLS.

## A tenth of the size

2,000 workers and 40 validators on machines with 4 cores:

| Commit | Setup | Deadline to client | Bottleneck |
|---|---|---|---|
| e666b4a | 5 storage nodes | collapsed | About 1,000 status polls a second per node |
| b034454 | longer polls | 39 s, 262 reveals refused | A node's event loop receives 70-100 MB/s; it needed 123 in and 370 out |
| da1bea5 | 25 storage nodes | | Slow validators caused backups, until every leaf had all 36 |
| 3705a29 | limited backups, two model threads, 21 nodes | 35 s; 40 s with a crash | The GIL |
| 75eea5f | child processes | 21 s with a crash and a lost machine | All four cores |

So 50 storage nodes cannot carry the full burst. With 8 cores per machine, 1,000 workers took 6 to 11 s.

I had assumed that an update costs its tokens: 341, about 50 ms. It cost 140-200 ms, and the peak brings 16 a second.

| Option | Effect |
|---|---|
| Kernels that are not pinned | 1.5x; kept in the child processes, which never replay |
| NumPy's BLAS | 1.15x |
| Merging the adapter for one row | slower: 87-100 ms against 58 |
| Intra-op threads; uvloop | none |
| One update per thread (d8e1a49) | at most 1.7x, and it starves downloads |
| Keeping freed memory, 40 MB updates | 0.545 s to 0.409 s; kept |
| Child processes | kept, at 400 MB each |
| Row checks by four of seven members | rejected, since it weakens the quorum |

## The handshake collapse

The first run at full size got 618 of 20,000 commits in 100 s, and did not recover. Coordinators spent
86% of their time in TLS handshakes. These machines' OpenSSL prefers P-384, which takes 2.8-4.2 ms against 0.8 ms
for X25519, so a coordinator manages about 230 a second. The local load tests had used plain HTTP.

| Option | Result |
|---|---|
| Force a cheaper curve | Not done: it overrides the operator's policy, and a large RSA key costs as much. |
| Spread reservations to 400 a second, and let workers of a large pool wait longer | Kept, but alone it collapsed again. 1,600 validators, storage nodes and harness processes sufficed: 3,346 of 3,847 connections at one port were already closed by their clients. |
| Start two handshakes per event-loop iteration, newest first, and skip closed connections | Kept. |
| Load generators follow the status at storage nodes, as workers do | Kept. |

With the last three together (`service/listening.py`), 19,899 keys committed. They were not measured separately.
The spread costs a worker up to a minute of training at 20,000 workers. While slots are contested, all
reservations still precede the draw; that has not run at this size.

## What remains at full size

That round was final after 71 s: sealed at 29, scored at 62, merged at 68.

- Coordinators did not answer storage nodes and validators for at least 6 s after the leader's crash. Handshakes
  are the likely cause, but I took no profile then. No round ran without the crash.
- The shared machines stayed at 90% CPU. Late reports drew backups: one validator read 4.2 GB instead of 0.9.
- Early in the reveal window, a validator got no progress for over 25 s from all three holders of one blob.
  It was probably the pooled gradient, which all 400 read.
- I stopped `verify` and the recomputation of a tenth of the updates after four minutes, to release the machines.
  Use a smaller `audit_fraction` at this size.

The three attempts cost about 400 core-hours. Next, test 2,000 TLS clients and a leader's crash on one machine,
and only then repeat the run with 8 cores per machine.

## 1.3B parameters

At 4fcbed4, `init` took 19 minutes and the round verified, but both honest updates were zeroed as harmful.
At 75eea5f, `init` tuned a learning rate for 22 minutes and then refused it, because its trial moved the
predictions by 3.7 nats. The weights are random, so this may not happen to a trained model. The benchmark now fixes the rate;
with it, `init` succeeded in 14 minutes, but no round has finished yet.
