"""A validator's durations. All others come from the pool's parameters."""

UPGRADE_POLL_INTERVAL_S = 5.0  # the wait is for an operator's command
# For a handshake, TCP's slow start and the node's own fetch, which say nothing about bandwidth.
DOWNLOAD_SETUP_TIME_S = 10.0
