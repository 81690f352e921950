"""The durations of every HTTP server, each with its reason."""

KEEPALIVE_TIMEOUT_S = 3600.0  # connections last from round to round; eviction bounds their number
SHUTDOWN_TIMEOUT_S = 0.25  # open long polls must not delay a restart; their clients retry
SEND_TIMEOUT_MS = 60_000  # aiohttp itself waits forever for a client that has stopped reading
BODY_TIMEOUT_S = 5.0  # of a JSON message, so that a slow sender cannot hold a handler
