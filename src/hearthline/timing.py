"""The durations that several roles share. Each role's `timing` has those that are its own."""

# The network and the log
NEAR_LATENCY_MS = 20  # of a request within one site, with its jitter
LOG_CYCLE_S = 0.25  # from sending an entry until the coordinators of all sites have applied it
LOG_TIMEOUT_S = 1.0  # four cycles, or an election; an entry without an effect by then is lost
MAX_PUBLICATION_S = 3.0  # from finality until the next opening, in which workers get their results

# Loops
MIN_RETRY_DELAY_S = 0.05  # the first backoff; much shorter than an election
MAX_RETRY_DELAY_S = 1.0  # the last backoff, with which a lasting error does not spin
POLL_INTERVAL_S = 0.1  # of an awaited state that has no event; a quarter of an election timeout
CHECK_INTERVAL_S = 0.5  # of background checks and heartbeats; six fit into `storage_timeout_ms`
REPORT_INTERVAL_S = 10.0  # before and between the lines about a long wait; a failover ends sooner

# Timeouts after which a request is sent again
STALL_TIMEOUT_S = 0.5  # without progress: a distant TLS handshake, an fsync, or about an election
NODE_TIMEOUT_S = 1.5  # for a node's answer to a small request, which may include logging an entry
COORDINATOR_TIMEOUT_S = 2.0  # the same for a coordinator, which holds requests through an election
RESEND_TIMEOUT_S = 3.0  # for a node that is up, but has stopped serving this request

# Timeouts after which a request fails
REQUEST_TIMEOUT_S = 10.0  # of a whole small request, with its retries; exceeds any failover
BULK_TIMEOUT_S = 30.0  # the same for a whole record, ledger or model
ABANDON_TIMEOUT_S = 15.0  # for a busy node's next byte: it has a queue, or reads a whole snapshot
SILENCE_TIMEOUT_S = 60.0  # the longest wait for a peer that may only be paused or overloaded
IDLE_CONNECTION_TIMEOUT_S = 3600.0  # connections stay warm between rounds; eviction bounds them
