"""The measured rates of `plan`, by benchmark. `benchmarks.plan_accuracy` checks them on any run."""

# benchmarks.storage_throughput, with TLS on loopback
STORAGE_CPU_S_PER_REVEAL = 0.021  # with the requests for its copies and reads
STORAGE_CPU_S_PER_WRITTEN_BYTE = 2.6e-9  # receiving, checking, syncing and forwarding
STORAGE_CPU_S_PER_READ_BYTE = 0.86e-9
PREVIEW_CPU_S_PER_BYTE = 1.5e-9  # of the update

PACKED_SHARE = 0.7  # of a trained update's size (journal/packed-updates.md)

# benchmarks.validator_burst; without the model pass, which `evaluation_time_ms` describes
VALIDATOR_CPU_S_PER_BYTE = 6.8e-9  # that it reads

# benchmarks.coordinator_load with --storage-nodes; each process is a node of the log
COORDINATOR_CORES_PER_STORAGE_PROCESS = 0.0015  # of all together, for heartbeats and streams
MAX_STORAGE_PROCESS_COUNT = 1500  # they take over half of each loop of four coordinators

# benchmarks.large_model
WORKER_MEMORY_PER_PARAMETER = 8.3
VALIDATOR_MEMORY_PER_PARAMETER = 9.6
DISK_BYTES_PER_PARAMETER = 2.15

# A gradient of four such layers on one core, counted as three passes (journal/hardware-plan.md)
CPU_S_PER_TOKEN_AND_PARAMETER = 3e-11

# hearthline bench with 2,000 x 2.2 MB and 1,000 x 40 MB, in two sites 80 ms apart
BUSIEST_NODE_FACTOR = 1.25  # the load of the busiest storage node, relative to the mean
NETWORK_CPU_FACTOR = 1.9  # the CPU time of storage nodes there, relative to loopback
MODEL_PROCESS_MEMORY = 650_000_000
VALIDATOR_MEMORY_PER_UPDATE_BYTE = 70  # beyond its buffers
STORAGE_PROCESS_MEMORY = 130_000_000
STORAGE_MEMORY_PER_WORKER = 800_000
STORAGE_MEMORY_PER_VALIDATOR = 600_000  # in each process, for its connections
COORDINATOR_MEMORY = 200_000_000  # here and below, with its etcd member
COORDINATOR_MEMORY_PER_WORKER = 40_000
COORDINATOR_IDLE_CORES = 0.35
COORDINATOR_CPU_S_PER_REVEAL = 0.00035
COORDINATOR_BYTES_PER_REVEAL = 32_000  # those of a whole round, so an upper bound
COORDINATOR_DISK_BYTES_PER_UPDATE = 2200  # in coordinator.db, after a run with --work-directory

# hearthline bench with 4,850 to 100,000 workers, in three sites 80 ms apart (journal/scale-runs.md)
FINALIZATION_S = 3.8  # of dependent steps after the reveal deadline
FINALIZED_WORKERS_PER_S = 50_000  # their reports, sums and results lengthen those steps
SLOWEST_NODE_FACTOR = 1.4  # the load of the storage node that sets the seal, over the planned one
SLOW_VOTER_FACTOR = 1.5  # the time of the voter that completes a majority, over the declared one
