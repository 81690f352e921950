"""A coordinator's durations, other than those of the replicated log. Safety needs none of them."""

RETRY_DELAY_S = 0.05  # after a failed call of the log; much shorter than an election

# Every append and barrier is a write of all members, so requests are collected for an interval.
MIN_BATCH_INTERVAL_S = 0.02  # at a deadline
MAX_BATCH_INTERVAL_S = 0.1  # long before one
# From the reveal deadline to finality, each of about ten dependent answers waits for the interval.
FINALIZING_BATCH_INTERVAL_S = 0.01
PIPELINED_BATCH_INTERVAL_S = 0.03  # the same while an append is in flight, as between two sites
# For answering all polls of a final round. The next opening and the database wait this long.
MIN_PUBLICATION_DURATION_S = 0.2  # a remote follower publishes this much later than the writer
MAX_PUBLICATION_DURATION_S = 0.8  # heartbeats wait too, so far below `storage_timeout_ms`

TAKEOVER_DELAY_S = 0.5  # without a new record while an append is due; about one election
FORWARD_TIMEOUT_S = 3.0  # for a writer that appends, but not this coordinator's proposals

PROBE_INTERVAL_S = 0.4  # of idle barriers, which detect a lost quorum, and of storage probes
MIN_BARRIER_TIMEOUT_S = 2.0  # longer than an election, through which requests are held
MAX_BARRIER_TIMEOUT_S = 10.0  # the timeout grows with the barriers of an overloaded coordinator

FLUSH_INTERVAL_S = 1.0  # of the database, for which no acknowledgement waits
MAINTENANCE_INTERVAL_S = 3.0  # of trims, repairs and other work that nothing waits for
TRANSFER_IDLE_TIMEOUT_S = 15.0  # a peer reads a whole snapshot before it sends the first byte

TIMER_MARGIN_S = 0.0015  # uvloop's timers can be this early; waiting for the rest would spin
PEAK_WINDOW_MS = 15_000  # before the reveal deadline, in which garbage collection is deferred
