"""The durations of the clients, and those that the servers must agree on with them."""

from hearthline.protocol.parameters import Parameters

DEFAULT_PARAMETERS = Parameters()  # for which the timeouts are chosen

# Long polls
MAX_WAIT_MS = 30_000  # that a server accepts; half of the usual timeout of a proxy
STREAM_WAIT_MS = 8000  # on a stream; each expiry corrects the pool time
# For a publication that is due. Its counts change without its version, and its node may be silent.
PUBLICATION_WAIT_MS = 2000

# Streams
KEEPALIVE_INTERVAL_S = 0.25  # between the frames on a stream with unanswered calls
STREAM_STALL_TIMEOUT_S = 0.6  # of silence, plus the recent delay: two lost keepalives
STREAM_IDLE_INTERVAL_S = 5.0  # bounds a handshake and its backoff; a ping follows two of them
CALL_REPEAT_TIMEOUT_S = 5.0  # of a call that stays unanswered although keepalives arrive
# A heartbeat's interval, this and a log cycle fit into the 1.5 s of silence that move a deadline.
URGENT_CALL_TIMEOUT_S = 0.4
STREAM_TIMEOUT_S = 30.0  # of silence, after which either side closes a stream
REVEAL_BATCH_INTERVAL_S = 0.15  # between the calls in which a storage node logs its reveals

# Uploads
MIN_PROBE_INTERVAL_S = 1.0  # of a reveal; two silent nodes in a row fit into `failover_ms`
MIN_UPLINK_PROBE_S = 2.0  # latency, slow start and bursts distort a shorter transfer

_MIN_TIMEOUT_SCALE = 0.25  # leaves time for a round trip between continents


def compute_timeout_scale(margin_s: float) -> float:
    """Return the factor for timeouts that must fit `margin_s`, from send-by to the deadline."""
    return min(1.0, max(_MIN_TIMEOUT_SCALE, 1000 * margin_s / DEFAULT_PARAMETERS.failover_ms))
