"""Durations of the replicated log. Election timeouts are in `[etcd]` of pool.toml."""

POLL_INTERVAL_S = 0.1  # of local state and peers; a quarter of the default election timeout
WATCH_FALLBACK_INTERVAL_S = 0.5  # bounds the delay when the watch loses an event
MAINTENANCE_INTERVAL_S = 1.0  # of checks of alarms and members while the log is healthy
PEER_TIMEOUT_S = 1.5  # an unreachable supervisor delays each poll of the others by this
REQUEST_TIMEOUT_S = 5.0  # equals etcd's own, to which etcd adds two election timeouts
DEFRAGMENT_TIMEOUT_S = 120.0  # rewrites a database of up to the quota
