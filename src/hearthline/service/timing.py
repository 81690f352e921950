"""The durations of every HTTP server, each with its reason."""

SHUTDOWN_TIMEOUT_S = 0.25  # open long polls must not delay a restart; their clients retry
BODY_TIMEOUT_S = 5.0  # to send a message or read a chunk, so that a slow client holds no slot
