"""The durations of local supervision, each with its reason."""

STABLE_UPTIME_S = 60.0  # after which earlier failures of a node no longer count as consecutive
STOP_TIMEOUT_S = 5.0  # between SIGTERM and SIGKILL, in which a node closes its files
