"""The durations of a storage node's transfers and background work."""

# Transfers
TRANSFER_POLL_S = 0.01  # of a transfer that a limit holds back
RATE_WINDOW_S = 0.25  # rates are averaged over a few round trips between continents
STATUS_LAG_S = 0.4  # by which a client may learn of a status before this node does
COPY_BACKLOG_S = 1.2  # of link time in concurrent reveals; with more, all finish late together
COPY_RETRY_TIMEOUT_S = 1.0  # peers learn of a new peer token at different times
UNREAD_CHUNK_TIMEOUT_S = 4.0  # while responses wait, one that is read below 1 Mbit/s is closed
BODY_TIMEOUT_S = 10.0  # by which a sender may fall behind the least accepted rate
REQUEST_TIMEOUT_S = 10.0  # of a small request to a coordinator or a peer; exceeds an election
DISK_TIMEOUT_S = 5.0  # a disk that takes longer for one small write hangs
SUBSTITUTE_DELAY_S = 1.0  # four log cycles, after which another node logs a missing mean or model

# Background work
BACKGROUND_POLL_S = 0.5  # of repairs, scrubs, the archive and the disk's health
MAX_MODEL_DOWNLOAD_S = 30.0  # background work waits for the model download that follows a round
STALLED_ROUND_S = 120.0  # past the reveal deadline; such a round no longer defers background work
SCRUB_INTERVAL_S = 30.0  # between passes over all blobs, and at most between tries of the archive
FULL_REPAIR_INTERVAL_S = 3600.0  # in case a loss went unannounced

HEARTBEAT_INTERVAL_S = 0.5  # at most; several fit into `storage_timeout_ms`
HEARTBEAT_POLL_S = 0.1  # between checks whether a heartbeat is due; a fifth of its interval
DRAIN_POLL_S = 0.005  # the same after the reveal deadline, when the round waits for the heartbeat
CLOCK_MARGIN_MS = 15  # the log's clock, which is behind the node's, must pass the deadline too
KERNEL_TICK_MS = 10  # the coarsest resolution of a socket's last receive time
