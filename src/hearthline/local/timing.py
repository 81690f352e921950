"""The durations of local supervision, each with its reason."""

HEALTH_TIMEOUT_S = 2.0  # a paused node delays each report on the others by this
SUPERVISOR_POLL_INTERVAL_S = 1.0  # of health checks and restarts; the progress line shows seconds
STABLE_UPTIME_S = 60.0  # after which earlier failures of a node no longer count as consecutive
STOP_TIMEOUT_S = 5.0  # between SIGTERM and SIGKILL, in which a node closes its files
