# The independent check of protocol version 3

The author of this check wrote none of version 3 before it, and then fixed the faults below. The
[black-box check](../benchmarks/independent/README.md) lists the promises.

## Why the earlier check was not enough

It sent every small message to a coordinator, opened no stream, and had three storage nodes on one host.
Its faults came every 20 s, so few met a deadline. It checked that acknowledged reveals count, but not
that timely ones are acknowledged. Now five hosts in two sites run with TLS, and each round has a fault at
one of its deadlines. 130 more keys upload at the send-by time or at the deadline, 60 of them through the
standard worker's client.

## Changes to the checks

| Change | Verdict |
|---|---|
| Version 3's authors added declarations, the version header and an exact lie for the dishonest validator. | Needed, and as strict. |
| They allowed refunds up to the forfeits. | No run had a refund, because fewer updates than `full_reward_worker_count` were accepted. Long runs now have them. Each key's share of a refund is not recomputed. |
| They exempted every weight of 1 from proportionality. | Too loose: a pool that weights nothing passed. Now the update must be worse than a reference in divergence or excess. The limit itself is not recomputed. |
| The rule for partial shards was missing. | Only long runs have such shards, and the first reported 18 false violations. The check now has that rule's bounds. |
| Step batches and means had to stay secret until the seal. | They are now served while the seal awaits a silent node, 6 times in two runs. The protocol documents that merging starts then, and no later byte is timely. The check now requires secrecy until the reveal deadline. **This is weaker than before.** |
| `late-last-byte` held its connection for the whole window. | A 15 s window made nodes refuse it as stalled, which tested no stamp. It now connects 3 s before the deadline. |

## Findings

| Fault | Measured | Outcome |
|---|---|---|
| A host goes silent before the commit deadline. A worker's second home could be on the same host, and a repeated long poll waited its whole `wait_ms` again. | 2 of 60 workers were refused 13 s after a 10 s reveal window had ended. | Fixed: successors alternate hosts after every move, and all attempts share one wait. Only both together were run. |
| Both other members of a copyset go silent during a 40 MB reveal. Its preview had no other target, and waited for the abandon timeout. | The receipt took 20 s, and the seal waited 7.5 s, until the partition ended. By reading, the wait can exceed `drain_timeout_ms`, which loses a timely reveal. | Fixed: a preview awaits no stalled node. |
| A paused node resumes with a body's last byte in its socket, and its timer expires first. | One timely reveal got `request_timeout`. Its sender had itself stalled for long. | Fixed: buffered bytes are read first. |
| A sender disconnects from a paused node. | Two runs logged a `RuntimeError`. | Fixed. |
| 11% of honest full updates get weight 1, although P6 weights them by their gain. | 29 of 257 in five runs with 32-row shards and two reference keys; twice 6 of 7 in a round. There, references had divergences of 0.14 and 0.15 nats, and honest keys 0.22 to 0.34. A copy got weight 60. | Open at e1dda1e. Their pay is unaffected. |
| Copies pass the shard test in rounds that are too large for in-round audits. | 3 of 45 on real machines, and 0 of 61 in the first local runs. All three forfeited. | Open at e1dda1e. |
| A 40 MB upload begins 0.6 s before the send-by time at a silent home. | Late, 1 of 13 on real machines and 0 of 35 locally. Leaving the home costs 2 s of the 5 s, and the client's concurrent uploads took 3 to 5 s without a fault. | Open, and the check still reports it. The deployment guide promised success from the start time; it now says, like the API, that an upload must be able to finish by then. |

## Runs

Real hosts had 2 cores, or 6 with 40 MB updates, and talked through tunnels. The local machine had 32 cores
at a load average of 35 to 200. The corpus is C headers, except in the first run.

| Commit | Seed | Hosts | Faults | Training rounds | Requests | Begun by send-by | Violations |
|---|---|---|---|---|---|---|---|
| 506be38 | 31 | loopback | periodic | 9 | 32,244 | | 0 with the rule for partial shards |
| 506be38 | 33 | virtual, 40 MB | pauses, isolation, power loss, two wiped hosts | 6 | 33,044 | 35 | the timer; 2 step batches |
| 506be38 | 32 | virtual | 14 of the 20 | 14, unfinished | | | the silent homes; 8 more late reveals during stalls of the whole machine |
| ce02b7e | 32 | virtual | the last 10 | 10 | 42,234 | 425 | 4 step batches and means; 2 false ones |
| e1dda1e | 41 | real | isolation, one-way partitions in both directions, silent power loss of two hosts, power loss of all | 6 | 40,640 | 388 | 1 copy |
| e1dda1e | 42 | real, 40 MB | the same, at other phases | 2 | 23,780 | 13 | 1 late upload |
| e1dda1e | 43 | real | crash of a host, two wiped hosts twice, pauses of three and five | 5 | 32,948 | 417 | 2 copies |
| 4a94101 | 32 | virtual | 10, with two power losses of all | 10 | 39,623 | 437 | 2 late uploads |

No finished run lost an acknowledged commit, reveal or reward, accepted a late or mismatched reveal, or
vested pay without training. No arrival stamp preceded its last byte, feeds were equal across failovers,
and every model was recomputed exactly.

The last run's two late uploads coincide with a stall of the client on the overloaded machine: retries that
were due after 0.7 s started 11 s apart. Its last two rounds had almost no commits. The preview's fix has a
test, but no run with 40 MB updates has followed it.

The real runs were planned for 8, 3 and 8 rounds, and shortened to fit ten minutes. Rounds were final 7 to
29 s after the deadline. After the power loss of all hosts, that took 72 s, and 154 s with 40 MB updates
and two more faults in the same round. Validators shared cores with the servers, so these are no benchmarks.

## Wrong guesses

- I expected to backdate a reveal by sending its last byte to a paused node. The kernel's stamp was right.
- I took 21 s without a report on 40 MB updates for a timeout. A profile showed row gradients on one thread.
- The client overloaded itself three times. Its training thread starved its event loop, 80 payout addresses
  at two per second cost it a round, and fixed timeouts caused a storm of TLS handshakes, which ended one run.
- The two false violations were declarations that the stalled client first read after their round was final.

## Repeat after the fixes

At 62b7e6a, `--virtual-hosts --schedule deadlines --round-count 14 --seed 43` found no violation in 63,742 requests. The runs
on real machines and with 40 MB updates were not repeated.

## Scoring revision 2

The least weight now needs a divergence beyond the documented limit of one reference, lowered by the spread, or a low excess in a round without a shard test.
Two checks are new: credited values are merged exactly once, and a second decoder compares each round's packed mean with the recomputed one.

At 6f1c947, five loopback hosts with TLS and three faults of `deadlines` (seed 57) had no violation in 19,911 requests. That run recorded no means; a short one did.

## Real machines at 05fce61

Three pools ran with TLS, under one plan of partitions and power losses.

| Seed | Variant | Training rounds | Requests | Violations |
|---|---|---|---|---|
| 55 | | 7 | 47,514 | 1 copy; 2 false ones |
| 56 | 40 MB | 3 | 21,758 | 2 responses with a corrupt blob |
| 57 | `--schedule deadlines` | 7 | 31,838 | 0 |

- **Corrupt blob (P2): a product fault.** All hosts lost power about 4 s after round 3 was final. After its restart, a node that
  was no holder twice served the velocity with a wrong digest; a holder served it intact. The file was not kept. By reading, it was the
  node's locally built copy, which is neither fsynced nor periodically scrubbed. Nodes now hash their cached copies at start, and
  delete corrupt ones. Open: a sum or an unacknowledged replica can be truncated in the same way, so clients must still check digests.
- **A forged update passed its audit and vested (P6): a faulty check.** In round 6, one of the two `shared-trainer` keys got `pool_full`.
  The other therefore trained exactly its own shard. A lone key now mixes in random rows; the assertions are unchanged.
- **A copy got weight: the open finding above.** A `prefix-copier` with 10 rows had an excess of 0.148 nats, and passed the shard test.
  Its weight was 18, against 119 to 176 for honest full shards, and it forfeited its reward. That is 1 of 48 copies.

No run has followed these two changes. The histories lack blobs and means, so the checks of duplicates and packed means cannot use them.
