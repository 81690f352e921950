"""A coordinator's durations. Safety needs none of them."""

# Every append and barrier is a write of all members, so requests are collected for an interval.
MIN_BATCH_INTERVAL_S = 0.02  # at a deadline, after a full batch, and while an append is in flight
MAX_BATCH_INTERVAL_S = 0.1  # long before one
# From the reveal deadline to finality, each of about ten dependent answers waits for the interval.
FINALIZING_BATCH_INTERVAL_S = 0.01
BACKLOG_TIMEOUT_S = 2.0  # after a full batch, in which the writer counts as busy, not as stalled

PROBE_INTERVAL_S = 0.4  # of idle barriers, which detect a lost quorum, and of storage probes
ETCD_TIMEOUT_S = 5.0  # equals etcd's own for a request, to which etcd adds two election timeouts
DISK_TIMEOUT_S = 5.0  # of one transaction or read, after which the coordinator is unhealthy
MAINTENANCE_INTERVAL_S = 3.0  # of flushes, trims, repairs and other work that nothing waits for
ARCHIVE_DELAY_S = 2.0  # after a round's end, in which clients have the storage nodes to themselves
ARCHIVE_LISTING_INTERVAL_S = 5.0  # as a round ends, so that its last upload needs no listing
ARCHIVE_REPAIR_INTERVAL_S = 10.0  # between comparisons of the log archive's copies
TIMER_MARGIN_S = 0.0015  # uvloop's timers can be this early; waiting for the rest would spin
VALIDATOR_LAUNCH_TIMEOUT_S = 20.0  # until a new pool's validators have imported torch and connected
FEED_POLL_GAP_S = 1.0  # after a feed's reply, in which its validator still counts as reading
FEED_SILENCE_S = 1.5  # without reading, after which it is avoided; exceeds a stream's failover
EVALUATION_TIMEOUT_S = 60.0  # beyond twice `evaluation_time_ms`, for the loss of a new model

# Probes of a coordinator's uplink
UPLINK_LAG_S = 1.0  # beyond the fastest probe so far; exceeds two retransmission timeouts in a row
UPLINK_RECOVERY_LAG_S = 0.25  # the same after a lagging probe
UPLINK_RECHECK_S = 5.0  # after a lagging probe, which has itself loaded the link
UPLINK_PROBE_INTERVAL_S = 30.0  # while the log is fast
