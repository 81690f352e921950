# Journal

One file per design decision, with the options tried, their numbers, and the wrong guesses.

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
- [Open file limit](open-file-limit.md)
- [Keeping the coordinators' pool clocks together](pool-clock.md)
- [Agreeing with PEFT on which layers an adapter has](peft.md)
- [Private shards](private-shards.md)
- [Review of defaults, tolerances and the test run](review.md)
- [The limits that an update must meet](scoring-limits.md)
- [A shard proof that cannot be cached](shard-proof.md)
- [Step search against outer Nesterov momentum](step-search.md)
- [Hedging without a retry storm](storage-hedging.md)
- [CPU cost of receiving a reveal](storage-ingest.md)
- [Bursts beyond a storage node's capacity](storage-overload.md)
- [Timely reveals under overload](late-reveals.md)
- [The full storm](storm.md)
- [Ending a stuck round](stuck-rounds.md)
- [Streaming verification](verify.md)
- [The worker's API and recovery](worker-api.md)
