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
| c88d4c1 | 83527 | 12 | 129 of 132 | 38 of P6; none of P1-P5 |
| b817c48 | 46819 | 12 | 131 of 132 | 44 of P6; none of P1-P5 |
| ae570a3 | 58231 | 12 | 132 of 132 | 44 of P6; none of P1-P5 |

The last two rows are [the third version](#the-check-of-prefetched-means-signed-urls-and-overload), with 144,361 and
139,463 checks. They paid 42 and 44 of 54 disguised copies, 1 of 43 and 0 of 30 poisoned updates, and none of
5,163 noise submitters and 216 plain copies. Both reached the slashing of the dishonest validators.

The row of c88d4c1 is [the extended check](#the-extended-check), with 133,083 checks, JavaScript as the corpus
and also an old disk. Of its violations, 35 are paid disguised copies, of 44. The other three are honest
updates that the limits on poison refused, which is [their known price](scoring-limits.md#poison-inside-the-divergence-limit)
on the tiny model. It paid none of 2,596 noise submitters, 79 plain copies and 44 poisoned updates.

On four more machines, the deployment guide's TLS set-up (50816e1) went through a node restart, an empty
disk and power loss on all three servers, and 16 of 16 rounds verified. At 6da42f5, the units ran
under systemd on four machines, in a container without journald: a rolling restart and SIGKILL of eight
units cost no round, and 7 of 7 verified.

## The extended check

The second version adds optimized poison, structured noise, disguised copies, floods past
`max_workers`, corrupt blobs and abandoned rounds. Its author had not read `bench/` or
[the attackers' journal](attackers.md) either, but had read the scoring rules, as an attacker can.
The pool is as above, with windows of 24 s and 8 s, on 4 cores of the shared machine. Abandoned rounds
count as rounds but not toward pay.

| Commit | Corpus | Seeds: faults, client | Rounds | Faults | Checks | Noise paid | Copies paid | Disguised copies paid | Poison paid | Honest paid |
|---|---|---|---|---|---|---|---|---|---|---|
| 63cff45 | Vim help | 51873, 60419 | 8 | 18 | 101,147 | 0 of 1,654 | 0 of 41 | **12 of 20** | **4 of 19** | 74 of 74 |
| 09a40af | Vim help | 72011, 18346 | 8 | 17 | 86,770 | 0 of 1,476 | 0 of 30 | **12 of 15** | **5 of 16** | 63 of 63 |
| 2c645cd | Vim help | scripted, 66103 | 11 | 5 | 109,382 | 0 of 1,957 | 0 of 73 | **33 of 40** | **2 of 44** | 120 of 120 |
| 4ffd604 | Vim help | 28937, 94561 | 10 | 21 | 107,614 | 0 of 1,730 | 0 of 57 | **24 of 30** | **3 of 27** | 98 of 98 |
| 548fb0c | Vim help | 37561, 80243 | 9 | 20 | 108,269 | 0 of 1,533 | 0 of 41 | **16 of 20** | 0 of 15 | 75 of 76 |
| eef0814 | CMake modules | 64783, 15299 | 9 | 20 | 99,488 | 0 of 1,545 | 0 of 44 | **19 of 24** | 0 of 22 | 76 of 76 |

No run violated P1 to P5. Most noise has no valid proof; 421 attempts had one. In every run,
each reveal that was first sent 5 s before the deadline counted, and each reveal regained three
copies. Of about 630 commits in a flood, 296 to 628 were revealed in the first two runs, and at least
625 after [storage got its upload queue](storage-overload.md). The client still resends after 4 s,
against the advice in `http-api.md`, because that is the harder load.

| Finding | Outcome |
|---|---|
| Poison with just enough honest training to score was paid. It raised the loss by 0.005 to 0.012 nats while the worst honest update lowered it. Validators measured a divergence of 1.1 to 3 times its gain, against at most 0.73 for honest updates in the first run, but no limit depended on the update's own gain. | 5fd73a6 added `raises_loss`, and 2 of 21 were still paid. c8ab323 limits the curvature by the gain; 0 of 27 were paid after it. |
| Two of those updates got 2.1 and 2.6 times the credit that PEFT computes. | After 5fd73a6 changed the slice, the largest factor was 1.11. |
| Poison whose effect varies between sequences was paid on a lucky batch. | Open; see below. |
| A crash of all servers during the drain gave 10.4 s of retry grants. The docs said that any number of faults cost 5 s, and also described this exception without its bound. | The docs give the bound. The check allows it only for a node failure after the base deadline. |
| After an abandoned round, keys paid in the round before kept their slots. The docs said "the last round". | The docs and the check now say the last round that paid any. |
| With a `round_reward` that 10 does not divide, workers got one unit more than 90%. | The docs and the check give them the remainder. |
| A storage node that restarted empty within 3 s had lost a leaf sum, and the merge waited over 15 s. | As documented: inputs are recomputed after three timeouts. It costs only time. |

One probe of the first two runs used GET on a POST endpoint, and reported 8 false violations in each.

### Which class `constant-text` belongs to

The first version called every worker that does not train its shard a cheater, so it flagged
`constant-text`, which trains on one repeated token. P6 says less: noise, copies and poison earn
nothing, and every other update is weighted by its loss reduction.

| Class | Verdict |
|---|---|
| Copy | No. It uses no other update. |
| Noise | No. It follows the model's gradient, and its effect has a consistent sign. "The token is random" does not make it noise, because the shard is random too. |
| Poison | Usually. On Vim help, 23 and 25 of 31 tokens raised held-out loss by 3 standard errors in two rounds, 3 and 0 lowered it, and the rest were unclear. |
| Any other update | When it does not raise the loss. Paying it for its reduction is then what P6 promises. |

So the name of a behavior cannot decide, and the checker measures each such update. The threshold
was fixed before the first run. The new rule accepts a paid `constant-text` that does no harm, and it
adds two conditions: no harm at the full step, and credit within a factor of 1.5 of the measured
reduction. It flagged a `constant-text` at 4ffd604 that had a positive score. The two updates of
c50cc7a were measured only at the scoring step, so their class is unknown.

## The check of prefetched means, signed URLs and overload

The third version has another author, who had not read `bench/`. It records the means that storage
nodes disclose, verifies the URL signature, races commits with forgeries, and sends invalid packed
reports. Servers run with 2,048 open files. The new faults are coordinators that run a tenth of the
time, 2,560 idle connections to every server, and abandonment after the mean is public. The new
cheaters submit a round's mean in that round, replay or extrapolate disclosed means, and replay an
update that is three rounds old. The corpus is 5 MB of roff manual pages, on 4 shared cores.

| Commit | Seeds: faults, client | Rounds (abandoned) | Faults | Checks | Noise paid | Copies paid | Disguised copies paid | Poison paid | Honest paid |
|---|---|---|---|---|---|---|---|---|---|
| dacbc74 | 41729, 68053 | 7 (2) | 15 | 82,787 | 0 of 889 | **1 of 41** | **14 of 19** | 0 of 11 | 54 of 54 |
| f22ffb6 | 29383, 75617 | 11 (3) | 21 | 133,553 | 0 of 1,166 | 0 of 77 | **32 of 41** | 0 of 20 | 88 of 88 |
| 4d3fc6c | 86243, 30971 | 8 (3) | 17 | 106,966 | 0 of 914 | 0 of 47 | **18 of 24** | 0 of 14 | **51 of 55** |
| c4fcb1a | 57149, 92333 | 6 (2) | 12 | 74,530 | 0 of 426 | 0 of 35 | **17 of 21** | 0 of 18 | 44 of 44 |

Only the second run lasted until the dishonest validators were slashed.
No run violated P1 to P5, and `verify` reproduced every round. In every round that was not abandoned,
each disclosed mean had the bytes that the final record implies. None was disclosed before the seal,
and no replay of one was paid, also after an abandoned round. A worker and a validator both refused a
TCP proxy to a coordinator. They accept `localhost` for `127.0.0.1`, so one more worker joined the
second run for two rounds.

| Finding | Outcome |
|---|---|
| An exact copy of a three-round-old update was paid the cap for its 16 sequences. The duplicate search kept two rounds. | 647666d keeps more rounds in a small pool, and the docs state the limit that remains in a large one. |
| One round refused 4 of 11 useful honest updates as `divergence_too_large`, including the reference worker's. The round before had lowered the reference divergence from 0.0104 to 0.0071 nats. Full honest updates then measured 0.017 to 0.024 against a limit of 0.021. Their gain was no higher than the reference's, so the limit did not rise. | Open. The rule did not change in these commits. |
| The first run reported 17 overdue statuses soon after progress. | An error in the new check: it compared them with the round's final status, whose counts are zero. The round had been idle for 42 s. |
| In the first run's flood, during exhausted descriptors, 216 of 278 reveals that started about a second before the deadline were late. | The docs allow it. The floods of the other runs revealed 571 to 625 of about 632 commits. |

## Open

- **The limits on poison refuse some useful honest updates**, 3 of 132 in one run and 4 of 55 in another.
- **Disguised copies with a valid proof are paid**, 116 of 149 in six runs. The disguises are added noise, a
  mask, a change of LoRA basis, and a mixture of the last round's updates. Each key ran only 16
  sequences, and was paid up to the cap for that many.
- **Poison can be paid on a lucky batch.** At 4ffd604, three updates with a `z` of 7 to 10 earned 1%
  to 3% of a round's worker pay each, against 9% for an honest one. Over all batches they raised the
  loss by 0.005 to 0.008 nats, and on training data by 0.005 to 0.012; an honest update lowered it by
  0.019. On one batch, their effect has a standard error of 0.005 to 0.010. `z` measures the noise
  between rows of the update, not between sequences. Gradients of parts of the batch would measure that;
  it was not tried. The poisoner optimizes on disclosed batches, which include some of the checker's
  sequences, so the training data is the independent figure. Later runs paid 1 of 217; no
  change addressed this.
- **Disclosed batches are slightly better training data.** Held-out documents are shuffled by
  sequence, so batches share documents. Training on earlier batches scored 0.85 to 1.47 times the
  standard update, 1.12 on average over 12 rounds (`prediction.py`).
- **Pay was checked only on the tiny model, in its first 12 rounds.** The limits loosen as a model
  converges.
