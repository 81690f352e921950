"""The durations of the clients, each with its reason. `wire` has those that servers share."""

MIN_RETRY_DELAY_S = 0.05  # the first backoff; much shorter than an election
MAX_RETRY_DELAY_S = 1.0  # the last backoff, with which a lasting error does not spin
WARNING_INTERVAL_S = 10.0  # of retries before and between warnings; a failover ends sooner
IDLE_CONNECTION_TIMEOUT_S = 3000.0  # connections stay warm between rounds; servers wait longer
CLOCK_MARGIN_MS = 20  # allows for the time that a request takes to reach a coordinator

COORDINATOR_TIMEOUT_S = 2.0  # of silence over HTTP beyond a long poll; exceeds an election
MAX_COORDINATOR_TIMEOUT_S = 60.0  # it doubles, so that slow coordinators get few new connections
MAX_COORDINATOR_BACKOFF_S = 0.5  # bounds the delay after an election has ended
HTTP_WAIT_MS = 500  # of a long poll; a paused coordinator is noticed only after it
STREAM_WAIT_MS = 8000  # of a long poll on a stream; each expiry corrects the pool time
PUBLICATION_WAIT_MS = 2000  # workers read its counts, which do not change its version

HOME_TIMEOUT_S = 1.5  # beyond a long poll; it doubles, so that an outage causes few connections
OVERTIME_WAIT_MS = 2000  # of a long poll beyond the next deadline; a silent home costs this too
MAX_QUEUE_DELAY_S = 15.0  # for a home that is busy because all workers reserve at once
MAX_TICKET_SEARCH_S = 1.0  # between requests, which tell whether searching can still win a slot
TICKET_MARGIN_S = 0.25  # before the draw, for the last ticket to reach the log

STALL_TIMEOUT_S = 0.5  # of a storage node: a new TLS connection between continents, or an fsync
SUM_STALL_TIMEOUT_S = 1.5  # includes the time to log the sum
SUSPICION_S = 3.0  # for which a failed node is tried last; by then the log marks a dead one down
RESUME_TIMEOUT_S = 3.0  # without bytes of a body before its remainder is requested again
MIN_PROBE_INTERVAL_S = 1.0  # of a reveal; two silent nodes in a row fit `FULL_RETRY_MARGIN_S`
FULL_RETRY_MARGIN_S = 5.0  # the default `failover_ms`, for which a worker's timeouts are chosen
OPTIONAL_TRANSFER_TIMEOUT_S = 10.0  # of a warmup or an uplink probe, which a round can do without
UPLINK_CONNECT_TIMEOUT_S = 2.0  # a node that answers later would make the uplink seem slow
MIN_UPLINK_PROBE_S = 2.0  # latency, slow start and bursts distort a shorter transfer

STREAM_IDLE_INTERVAL_S = 5.0  # bounds a handshake and its backoff; a ping follows two of them
STREAM_STALL_TIMEOUT_S = 0.6  # of silence, plus the recent delay; about as long as an election
NEAR_MARGIN_S = 0.02  # coordinators whose round trips differ by less share the clients

_MIN_TIMEOUT_SCALE = 0.25  # leaves time for a round trip between continents


def compute_timeout_scale(margin_s: float) -> float:
    """Return the factor for timeouts that must fit `margin_s`, from send-by to the deadline."""
    return min(1.0, max(_MIN_TIMEOUT_SCALE, margin_s / FULL_RETRY_MARGIN_S))
