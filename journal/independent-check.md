# Independent check

The benchmark's checker shares its authors' assumptions. [`benchmarks/independent/`](../benchmarks/independent/README.md)
is a second worker, checker and dishonest validator, written without reading `bench/`. Its author
had read `protocol/`, so it does not prove that the documentation alone suffices.

## Runs

Tiny model, 3 coordinators, 3 storage nodes and 9 validators of which 2 are dishonest, on one shared
machine with 32 cores at a load average of 110 to 180. Windows were 18 s and 8 s. The faults were
pauses of a minority or majority, SIGKILL of one or all servers, and empty and 10 s old disks.
SIGKILL keeps the page cache, so these runs test neither power loss nor partitions.

| Commit | Corpus | Seeds: faults, client | Rounds | Faults | Cheating updates paid | Honest paid | Result |
|---|---|---|---|---|---|---|---|
| 06a7fe9 | Perl modules | 90417, 55021 | 8 | 22 | 4 of 531 | 28 of 28, victims 0 of 4 | P6 violated by predicted updates |
| 7e0057f | copyright files | 31877, 64209 | 8 | 20 | 3 of 1,762 | 28 of 28, victims 0 of 3 | the same; final audit incomplete |
| 38105d0 | C headers | 12659, 83471 | 9 | 22 | 0 of 2,495 | 35 of 35, victims 2 of 2 | no violation in 78,673 checks |

Every model was recomputed byte for byte. No honest validator was convicted or exceeded 47
evaluations, and both dishonest ones were slashed in each run. Credit was 0.95 to 1.15 times the
loss reduction that PEFT computes. The checker detected each of 7 corruptions of the first history.

The second run was started twice, because the dishonest validator used a removed field. Its pool was
then stopped by mistake during the audit, which the checker reported as a violation. All 1,381 logged
reveals had two or three intact copies on disk.

## Faults

| Fault | Found by | Change |
|---|---|---|
| A cheater trained a victim's public shard and committed first. It was paid, and the victim was the duplicate. | review, then run | [Private shards](private-shards.md) |
| Overloaded storage reached `drain_timeout_ms` while it was still logging, which makes timely reveals late. | run | Each logged reveal restarts the timeout. Only a unit test covers this. |
| A key whose stake was free, and perhaps refunded, got its seat back with a deposit of 1. | review | The deposit is refused. |
| Retiring all serving validators while new stake was waiting stopped the pool: the delay counts rounds. | review | Waiting stake is drawn at once. |
| The suspension of a pool's only validator blocked its round forever. | review | It starts a new attempt. |
| A closed task cancelled a validator's measurements, and a new attempt never restarted them. | review | A score task restarts them. |
| Validators restarted a round without commits every second. | run | They skip it. |
| aiohttp 3.14.3 and earlier never close a connection that sends no complete request. | source, then test | 3.14.4 is required. |
| A round that had lost most validators or a blob could be ended only by a restore. | review | [The operator can abandon it.](stuck-rounds.md) |
| etcd 3.7 removes the experimental option that coordinators pass. | etcd's pull requests | The docs and the installer exclude it. [3.5 was run later.](etcd-recovery.md#etcd-35) |

The review found no signed input that crashes the state machine, no nondeterminism between replicas,
and no default that exposes the secret or an undisclosed batch.

## A secret training order did not suffice

The first fix for predicted updates shuffled the shard in the standard worker (efd3c08, since
removed). It needed no format change, and that worker was paid in 7 of 7 rounds against a predictor
with one guess. But two orders have cosine 0.76 to 0.84, so the mean of many guesses would reach 0.87
to 0.92, around the duplicate threshold of 0.9 (`order_cosine.py` in 7e0057f, both presets).

## On four real machines

Three machines held the coordinators and storage nodes. Each run had power loss on one and on all
three, two-way, one-way and total partitions, a pause and a wiped disk. `verify` reproduced every round.

| Commit | Seed | Rounds | Honest updates paid | Violations |
|---|---|---|---|---|
| 50816e1 | 77113 | 10 | 40 of 40 | none |
| c50cc7a | 90217 | 9 | 36 of 36 | 2 of P6; none of P1-P5 |

On four more machines, the deployment guide's TLS set-up (50816e1) went through a node restart, an empty
disk and power loss on all three servers, and 16 of 16 rounds verified. The units' commands ran
directly, without systemd.

## Open

- **`constant-text` was paid in 2 of 4 attempts in the last run.** Both updates passed the check that a
  paid update lowers held-out loss, although neither was trained on its shard.
- **Disclosed batches are slightly better training data.** Held-out documents are shuffled by
  sequence, so batches share documents. Training on earlier batches scored 0.85 to 1.47 times the
  standard update, 1.12 on average over 12 rounds (`prediction.py`).
- **Bursts beyond storage's capacity lose the last reveals.** With 606 to 655 keys in the 8 s window,
  27% to 43% were logged. After [the changes](storage-overload.md), a similar burst logs 87% to 100%.
- **Repair can lag.** At the end of the second run, 820 of 1,381 reveals still had two copies. It is
  [now concurrent](storage-overload.md#repair), but that run was not repeated.
