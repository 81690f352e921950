"""The durations of the operator's commands, each with its reason."""

BULK_TIMEOUT_S = 30.0  # of a request, which may be for a whole record, ledger or blob
HEALTH_TIMEOUT_S = 5.0  # of a storage node, whose silence blocks the removal of another
SNAPSHOT_TIMEOUT_S = 60.0  # for a coordinator's database to reach the state that a backup needs
SNAPSHOT_POLL_INTERVAL_S = 0.25  # a quarter of that database's flush interval
FIRST_REPORT_S = 5.0  # a shorter step needs no progress line
MIN_REPORT_INTERVAL_S = 10.0  # keeps a step of several minutes to one screen of lines
ESTIMATE_WARMUP_S = 30.0  # startup distorts an earlier estimate of the remaining time
