"""The durations of a storage node's transfers and background work."""

# Transfers
TRANSFER_POLL_S = 0.01  # of a transfer that a limit holds back, or that the seal waits for
RATE_WINDOW_S = 0.25  # rates are averaged over a few round trips between continents
STATUS_LAG_S = 0.4  # by which a client may learn of a status before this node does
COPY_BACKLOG_S = 1.2  # of link time in concurrent reveals; with more, all finish late together
MAX_EARLY_COPY_S = 2.0  # by which a copy begins before the expected end of its reveal
COPY_HEDGE_S = 0.4  # near the deadline; twice a distant copy with its fsync
COPY_BATCH_S = 0.1  # that small updates wait for the previous batch: a distant round trip
MIN_BACKLOG_MARGIN_S = 0.2  # by which the backlogs of equal nodes differ
BACKLOG_RAMP_S = 0.4  # of further backlog, from the first work that leaves a node until all does
MOVE_MARGIN_S = 0.4  # a referred worker must reach its next node before that closes the deadline
BACKLOG_DECAY_S = 8.0  # time constant of a peak; a weak node without work must not look idle
DISK_TIMEOUT_S = 5.0  # a disk that takes longer for one small write hangs

# Means
RELAY_HEDGE_S = 0.3  # beyond the transfers; exceeds a warm relay across sites
RELAY_PRIORITY_S = 0.4  # for which workers wait for the children of a relay, beyond their transfers
MEAN_BACKLOG_INTERVAL_S = 0.125  # between the samples of the backlog
MEAN_RATE_SAMPLE_S = 0.35  # of sending, before which TCP's slow start distorts the rate
MEAN_MOVE_S = 0.8  # for a worker's handshake, mean and result at an idle node of another site

# Link probes
LINK_PROBE_S = 0.005  # of link time; a link that is 100 times too slow then needs twice the lag
LINK_PROBE_LAG_S = 0.25  # exceeds TCP's least retransmission timeout
LINK_PROBE_INTERVAL_S = 5.0  # from send-by until finality, probes follow `CHECK_INTERVAL_S` instead
LOAD_PROBE_INTERVAL_S = 1.5  # while many reveals arrive, but do not fill the declared rate

# Disk probes
DISK_PROBE_LAG_S = 0.25  # of a health check or a probe, after which the peers are compared
DISK_PROBE_INTERVAL_S = 30.0  # while the health check is fast

# Background work
SCRUB_INTERVAL_S = 30.0  # between passes over all blobs, and at most between tries of the archive
FULL_REPAIR_INTERVAL_S = 3600.0  # in case a loss went unannounced

KERNEL_TICK_MS = 10  # the coarsest resolution of a socket's last receive time
