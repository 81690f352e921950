"""The scheduler's own durations. All others follow from the pool's parameters."""

# A task is examined after an eighth of its age, within these bounds. The lower one is a fifth of a
# log cycle across sites; the upper one bounds the delay after an outage.
MIN_CHECK_INTERVAL_MS = 50
MAX_CHECK_INTERVAL_MS = 500
REPEAT_INTERVAL_MS = 1000  # an election's length, after which an entry without effect is lost
