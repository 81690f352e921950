"""The headers, limits and messages of the coordinators' HTTP API that are not in the log."""

from collections.abc import Callable
from functools import cache
from typing import Annotated, Any, ClassVar, Generic, Literal, TypeVar

import msgspec

from hearthline.protocol.crypto import Count, Digest, PublicKey, Signable, Signature, Signed
from hearthline.protocol.errors import Refusal
from hearthline.protocol.ledger.transfers import Transfer
from hearthline.protocol.messages import Commit
from hearthline.protocol.records import RoundHeader, RoundOpening, Status, UpdateResult

PublicationT = TypeVar("PublicationT")
ResultT = TypeVar("ResultT")

BatchPurpose = Literal["score", "step"]

PROTOCOL_HEADER = "Hearthline-Protocol"  # the sender's protocol version, in both directions
POOL_HEADER = "Hearthline-Pool"  # the ID of the pool that answers
SIGNATURE_HEADER = "Hearthline-Signature"  # of a `FeedRequest`
CREDENTIAL_HEADER = "Hearthline-Credential"  # a `Signed[FeedRequest]`, which opens a stream
SLOW_NODES_PATH = "/v1/slow-nodes"
REQUEST_STAMP_PATH = "/internal/v1/request-stamp"
STALE_REQUEST_MESSAGE = "a later request or a restore has overtaken this request"
ARCHIVED_PATH = "/internal/v1/archived"
LOST_LOG_MESSAGE = "the coordinators have lost their log"  # in a refusal and in an alert
PUBLICATION_PATH = "/v1/publication"
STREAM_PATH = "/v1/stream"
REACHABILITY_PATH = "/v1/relays/{name}/reachable"
RELAY_PATH = "/v1/relays/{name}"  # precedes the path of a read from the storage node `name`
STAMP_PATH = "/v1/stamps/{round_number}/{worker}/{digest}"
FRAME_SIZE = 2**16  # a `CallFrame` ends with the call that reaches this size
MAX_CALLS_PER_FRAME = 256
MAX_PAGE_SIZE = 1000
MAX_ENTRIES_PER_REQUEST = 500
MAX_REPORTS_PER_REQUEST = 16

# `msgspec.json.decode` analyzes a type other than a Struct again in every call.
create_decoder: Callable[[Any], msgspec.json.Decoder[Any]] = cache(msgspec.json.Decoder)


class RequestStamp(msgspec.Struct, frozen=True):
    """Where the log was when a request that changes the pool was issued."""

    log_id: int  # a restore changes it
    log_index: int


class Accepted(msgspec.Struct, frozen=True):
    """The empty response to a message that is in the log and has no receipt."""


class SlowNodeReport(msgspec.Struct, frozen=True):
    """A response of the storage node `node` lagged, and the receiver's was far faster."""

    node: str


class CommitRequest(Signed[Commit], frozen=True):
    """A signed commit, with the row gains whose digest it names."""

    declarations: bytes


class Call(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A request on a stream: a GET of `path`, or a POST of the JSON `body`."""

    id: int
    path: Annotated[str, msgspec.Meta(max_length=1024)]  # with its query
    body: bytes | None
    signature: Annotated[str, msgspec.Meta(max_length=128)]  # the value of SIGNATURE_HEADER


class Reply(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The JSON `body` or the `refusal` that answers the call `id`."""

    id: int
    body: bytes
    refusal: Refusal | None = None


class CallFrame(msgspec.Struct, frozen=True, array_like=True):
    """One MessagePack message from a client. `is_ping` asks for an immediate frame."""

    calls: Annotated[list[Call], msgspec.Meta(max_length=MAX_CALLS_PER_FRAME)]
    is_ping: bool


class ReplyFrame(msgspec.Struct, frozen=True, array_like=True):
    """One MessagePack message from a coordinator. An empty one is a keepalive."""

    replies: list[Reply]
    answers_ping: bool
    failure: str | None  # why the coordinator is unavailable, such as a lost quorum


class CurrentUrls(Signable, frozen=True):
    """Where the coordinators are now. The client's `nonce` keeps an old list from being reused."""

    domain: ClassVar[str] = "current-urls"
    urls: tuple[str, ...]
    nonce: str


class Publication(Signable, frozen=True):
    """What all workers wait for. The pool signs it, so that any node can pass it on."""

    domain: ClassVar[str] = "publication"
    status: Status
    header: RoundHeader | None  # of the latest final round
    header_signature: Signature | None
    opening: RoundOpening | None  # of the open round, without `validators`
    coordinator_urls: tuple[str, ...] = ()  # workers keep no connection that would show a change


class ModelLoss(msgspec.Struct, frozen=True):
    """The loss of a model on the evaluation set, in units of 1e-9 nats."""

    model_digest: Digest
    loss: Count


MAX_SITE_LENGTH = 64


class ValidatorHeartbeat(Signable, frozen=True):
    """A validator's state at the pool time `time_ms`."""

    domain: ClassVar[str] = "validator-heartbeat"
    time_ms: Count
    is_starting: bool  # it has not yet passed its self-test
    loss: ModelLoss | None
    site: Annotated[str, msgspec.Meta(max_length=MAX_SITE_LENGTH)] = ""  # as its owner declares


class Evaluation(msgspec.Struct, frozen=True):
    """The loss of the model after round `round_number`. It is in no record."""

    round_number: int
    model_digest: Digest
    loss: int | None  # in units of 1e-9 nats; None until a majority of `evaluators` agrees
    evaluators: list[PublicKey]


class WorkerResult(msgspec.Struct, frozen=True):
    """One key's part of a final round."""

    result: UpdateResult | None  # None if the key did not commit
    transfers: tuple[Transfer, ...]


class PublicationResponse(msgspec.Struct, Generic[PublicationT, ResultT], frozen=True):
    """A `Signed[Publication]`, with the `WorkerResult` of the requested key and final round."""

    now_ms: int  # the pool time at the node that answers
    publication: PublicationT  # null if the long poll expired
    worker: ResultT


def is_round_published(status: Status, round_number: int) -> bool:
    """Return whether round `round_number` is final or was lost."""
    is_lost = any(first <= round_number <= last for first, last in status.lost_rounds)
    return is_lost or status.final_round_number >= round_number
