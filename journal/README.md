# Journal

One file per design decision, with the options tried, their numbers, and the wrong guesses.
[`bugs/`](bugs/) has one file per bug, and [unverified leads](unverified-leads.md) are listed apart. Read [the architecture](../docs/architecture.md) first. Each number here is from the
entry's own experiment; [performance.md](../docs/performance.md) has the current ones.

## The ten decisions that matter most

How the pool learns, and what it pays for:

1. **[Momentum and a step search](step-search.md).** A round's mean needs a step size and a check, so validators measure candidate steps on
   fresh text, on top of Nesterov momentum: the search alone gained under 1%, and momentum 18%.
2. **[One pooled score](pooled-score.md).** Nine tests on one held-out batch gave 21-75% of honest updates no pay, so an update's gain is its product
   with the gradient of 16 batches, which pays at least 99.3% of the useful ones.
3. **[Secret committees](scheduler.md).** Colluders who knew a committee could pause its honest members, so the draws stay secret until finality:
   the share of captured committees fell from 1.1e-2 to 9.4e-6.
4. **[Vesting by sampled replays](vesting.md).** Validators can replay about 3,200 of 20,000 shards, so pay is pending until a secret sample of a key's
   updates passes, and half is held for a second sample: a key that starts to cheat earns 0.53 of honest pay per trained update.
5. **[Certifying a round](certification.md).** No statistical test sees a backdoor, and 10% of the keys planted one in ten rounds, so 40 replayed samples
   decide whether a round merges unreplayed updates: the best simulated attacker kept 0.18% of the weight.
6. **[Deferring pay instead of taking it](deferred-pay.md).** Tests zeroed 15 of 420 honest updates on new text, and wider limits paid copies, so a failed test
   only defers pay until a replay: all 7,698 honest updates vested, and none of 540 false ones was pending.
   Those claims first came on top of `round_reward`; they now have [one rate](one-rate.md) with the round's other pay, and [only a sampled flood limits them](flood-limit.md).

How it stays fast and right under load and faults:

7. **[Folded previews](previews.md).** Every committee member downloaded every update, so members read a count sketch of the updates that need no screening:
   2.17 times an update's size instead of 9.0.
8. **[Storage nodes close deadlines](window-closing.md).** The log guessed outages from missing heartbeats and admitted late reveals, so each node reports its own
   interruptions: losing three of nine hosts and the leader delays the seal by at most 0.2 s instead of 20 s.
9. **[Waiting for a busy node](retry-storm.md).** Clients took slow answers for failures and overloaded storage with TLS handshakes, so nodes report progress
   and clients keep their connections: 2,000 of 2,000 reveals got a receipt instead of 1,346.
10. **[Restoring from the log's archive](log-archive.md).** A restore inferred what lost rounds had disclosed, which caused 36 bugs, so a round waits until its
    opening is archived, and [is final only once its log is](archived-log.md): 150 losses of all coordinators cost no final round.

The other entries follow, by the protocol version for which they were written. Later entries replace the rules of earlier ones.

## Protocol version 5

- [One live protocol version, and frozen earlier ones](frozen-versions.md)
- [The size of the source](source-size.md)
- [The simulator's invariants](simulator-invariants.md)
- [Version 5 under faults](version-5-fault-runs.md)
- [The independent check of release 0.5.0](release-check-5.md)
- [Allowances for uploads that storage delayed](upload-allowances.md)
- [A clock for each upload](upload-clocks.md)
- [Detecting an overload](overload-detection.md)
- [Warning about a site whose loss stops the pool](site-warnings.md)
- [Timing minority faults against a control](fault-table.md)
- [An independent check of deadlines, slow links and cuts](failures-check.md)
- [An independent check of restores, exports, data and payouts](records-check.md)
- [Certification in the simulator](certification-simulation.md)
- [Certification with real training](certification-study.md)
- [The independent check of certification](certification-check.md)
- [Fitting shards to the validators' replays](replay-defaults.md)
- [Floating-point reports that cannot delay a round](row-repeats.md)
- [Contested screening under open training](open-screening.md)
- [Bounding the delay of silent validators](silent-validators.md)
- [Further jobs on one ledger](jobs.md)
- [One pass over a reveal](one-pass-storage.md)
- [A storage node that stops at one core](storage-gil.md)
- [Packing updates](packed-updates.md)
- [A storage node that lags](lagging-storage-nodes.md)
- [Giving each storage node the work that it can carry](load-balancing.md)
- [Joining with a token](joining.md)
- [Bundles, corrections, and a vote that overlaps grace](bundles.md)
- [The log around the deadline](log-under-load.md)
- [The log under a backlog of reveals](log-backlog.md)
- [The state machine's CPU time](state-machine-cost.md)
- [From the last vote to the workers' results](after-the-last-vote.md)
- [The later runs on many machines](scale-runs.md)
- [After the seal: rooflines, lost sums and late polls](after-the-seal.md)
- [The dependent steps from the deadline to the results](deadline-to-results.md)
- [Validators that are known to be gone](avoided-validators.md)
- [The step vote, and the validators' work around finality](step-vote-speed.md)
- [A small pool on a real task](small-pool.md)

## Protocol version 4

- [Deadlines that storage nodes confirm](confirmed-deadlines.md)
- [Slow transfers](slow-transfers.md)
- [A coordinator with a slow uplink](slow-coordinators.md)
- [Reads across a cut between sites](site-cuts.md)
- [A storage node with a slow disk](slow-disks.md)
- [A reveal whose receiver fails](orphaned-reveals.md)

## Protocol version 3

- [Held amounts, tolerances, stalled audits and the audit budget](audit-gaps.md)
- [A newcomer's wait with two replays per validator](audit-order.md)
- [Limits from the same round](baseline-limits.md)
- [Using the commit window](commit-window-use.md)
- [The coordinators' event loops around the deadline](coordinator-loop.md)
- [Copysets and warm connections](copysets.md)
- [What a small pool costs in CPU time](cpu-efficiency.md)
- [Sums that do not wait for a late member](estimated-weights.md)
- [Exact copies and skipped declarations](exact-copies.md)
- [From the last answer to the workers' results](finality-latency.md)
- [A plan to order hardware from](hardware-plan.md)
- [Home storage nodes](home-nodes.md)
- [Choosing a home, and returning to it](choosing-homes.md)
- [A cutoff that waits for the log](cutoff-backlog.md)
- [JSON data sets from the hub](hub-json.md)
- [The independent check of protocol version 3](independent-check-3.md)
- [Reveals that begin in the last seconds](last-second-reveals.md)
- [A stopped validator in a small pool](offline-validators.md)
- [What validators say outside a round](validator-heartbeats.md)
- [Inputs and environments that differ from the fixtures](operator-inputs.md)
- [Pay for partial shards](partial-shards.md)
- [Version 3 under peak load](peak-load-3.md)
- [Where the time of a full-size round goes](where-time-goes.md)
- [The coordinators' share of the last seconds](pipelined-appends.md)
- [Locking leaves without waiting for backups](prefix-lock.md)
- [One state machine for versions 2 and 3](protocol-version-3.md)
- [Model exports that are correct or do not load](exports.md)
- [Overlapping exports of ranges](range-exports.md)
- [From the last reveal to the stored model](range-sums.md)
- [Refunding diluted pay](refunds.md)
- [Following release 0.3.0 as a user](release-check-3.md)
- [What a restore spends](restore-budget.md)
- [Drawing rows without the update's gain](row-draw.md)
- [Scoring before the reveal](scoring-before-reveal.md)
- [The tail of scoring after the deadline](scoring-tail.md)
- [The seal and a silent storage node](silent-storage-nodes.md)
- [Streams instead of hedged requests](streams.md)
- [The order of a storage node's transfers](transfer-queue.md)
- [Joining etcd when a member's name does not resolve](unresolvable-peers.md)
- [Stake only for exact values](unstable-values.md)
- [Version 3 under random faults](version-3-fault-runs.md)
- [Version 3 on one machine: latency, default shards and learning](version-3-measurements.md)
- [An independent review of version 3](version-3-review.md)
- [Row checks that unrevealed commitments cannot thin](whole-row-checks.md)

## Protocol version 2

The code that these entries name is in commit 93f4bf7 or earlier.

- [Admission by a draw of tickets](admission.md)
- [Scheduling replay audits](audit-tasks.md)
- [The dashboard's pages and alerts](dashboard.md)
- [One extension rule](deadlines.md)
- [Keeping held-out text out of later additions](held-out-overlap.md)
- [The independent check of protocol version 2](independent-check-2.md)
- [The workers' optimizer](inner-optimizer.md)
- [Reading instruction data](instruction-data.md)
- [An object store: archive, not primary store](object-store.md)
- [Pinned kernels against a tolerance](pinned-kernels.md)
- [Readers per update, waves and range sums](readers.md)
- [Replicas that disagree, and the database of version 1](replica-agreement.md)
- [One stamp per reveal, and three copies before its receipt](reveal-stamps.md)
- [Fetching single training rows](row-fetches.md)
- [Paying each reward once](settlements.md)
- [Binding an update to its shard](shard-binding.md)
- [What one storage node carries](storage-capacity.md)
- [Rates, steps, shards, and how many workers help](training-schedule.md)
- [Upgrading a pool from protocol version 1](upgrades.md)
- [Taking waiting workers off the coordinators](waiting-workers.md)
- [Version 2 under peak load](peak-load.md)

## Protocol version 1

The code that these entries name is in commit 2b7f596 or earlier.

- [Simulated attackers](attackers.md)
- [Backdoors](backdoors.md)
- [Restoring without reissuing a round](backup.md)
- [The preset base models](base-model.md)
- [The baseline](baseline.md)
- [The benchmark harness](benchmark-harness.md)
- [Bounded scoring: one pass per update](bounded-score.md)
- [Committees, juries and spares](committees.md)
- [The coordinator's write path, long polls and snapshots](coordinator-design.md)
- [Coordinator throughput and latency under load](coordinator-throughput.md)
- [The coordinators' work after the seal](control-plane.md)
- [Splitting a corpus](corpus.md)
- [One held-out share per pool](held-out-share.md)
- [Fitting the demo into five minutes on two cores](demo-size.md)
- [Deadline extensions that do not add up](extensions.md)
- [Following the guides as a new user](deployment.md)
- [Sketch, checksum and duplicate search](duplicate-search.md)
- [Restarting an etcd member without trusting its disk](etcd-recovery.md)
- [Testing faults on one machine](fault-testing.md)
- [Independent check](independent-check.md)
- [The time that `init` takes](init-speed.md)
- [Running many nodes on one machine](local-processes.md)
- [The cost of measuring one update](model-pass-speed.md)
- [Delivering the model](model-delivery.md)
- [Slow homes, and a worker's cost of the mean](slow-homes.md)
- [Open file limit](open-file-limit.md)
- [Keeping the coordinators' pool clocks together](pool-clock.md)
- [Agreeing with PEFT on which layers an adapter has](peft.md)
- [Private shards](private-shards.md)
- [Review of defaults, tolerances and the test run](review.md)
- [The limits that an update must meet](scoring-limits.md)
- [A shard proof that cannot be cached](shard-proof.md)
- [Hedging without a retry storm](storage-hedging.md)
- [CPU cost of receiving a reveal](storage-ingest.md)
- [Bursts beyond a storage node's capacity](storage-overload.md)
- [Timely reveals under overload](late-reveals.md)
- [The full storm](storm.md)
- [Ending a stuck round](stuck-rounds.md)
- [Streaming verification](verify.md)
- [The worker's API and recovery](worker-api.md)
