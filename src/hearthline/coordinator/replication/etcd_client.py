"""A typed client of one etcd member's JSON gateway.

The gateway encodes bytes as base64 and 64-bit integers as strings, and omits zero fields.
"""

from typing import TypeVar

import aiohttp
import msgspec

from hearthline.coordinator.replication.log import LogUnavailableError
from hearthline.coordinator.timing import ETCD_TIMEOUT_S

ResponseT = TypeVar("ResponseT")
Request = dict[str, object]


class Header(msgspec.Struct):
    """The member that answered with its store revision and Raft term."""

    cluster_id: int = 0
    member_id: int = 0
    revision: int = 0
    raft_term: int = 0


class KeyValue(msgspec.Struct):
    """A stored key."""

    key: bytes
    value: bytes = b""


class RangeResponse(msgspec.Struct):
    """The keys of a range, in order."""

    kvs: list[KeyValue] = []


class OperationResponse(msgspec.Struct):
    """The result of one operation of a transaction."""

    response_range: RangeResponse = msgspec.field(default_factory=RangeResponse)


class TransactionResponse(msgspec.Struct):
    """`succeeded` tells which branch ran; `responses` has one item per operation of that branch."""

    header: Header
    succeeded: bool = False
    responses: list[OperationResponse] = []


class WatchEvent(msgspec.Struct):
    """A key that was written."""

    kv: KeyValue


class WatchResult(msgspec.Struct):
    """Consecutive events of a watch."""

    header: Header = msgspec.field(default_factory=Header)
    events: list[WatchEvent] = []
    canceled: bool = False  # the next revision is compacted; the stream stays open without events


class WatchResponse(msgspec.Struct):
    """One line of a watch's stream."""

    result: WatchResult


class MemberStatus(msgspec.Struct, rename="camel"):
    """One member's local view. `leader` is 0 when it knows no leader."""

    header: Header
    leader: int = 0
    raft_term: int = 0
    is_learner: bool = False
    db_size: int = 0
    db_size_in_use: int = 0
    errors: list[str] = []


class Member(msgspec.Struct, rename={"id": "ID", "urls": "peerURLs", "is_learner": "isLearner"}):
    """An entry of the member list. `name` is empty until the member has started."""

    id: int = 0
    name: str = ""
    urls: list[str] = []
    is_learner: bool = False


class _MemberList(msgspec.Struct):
    members: list[Member]


class _Alarm(msgspec.Struct, rename={"member_id": "memberID"}):
    member_id: int = 0
    alarm: str = ""


class _AlarmList(msgspec.Struct):
    alarms: list[_Alarm] = []


async def request_json(
    session: aiohttp.ClientSession,
    url: str,
    body: object,
    response_type: type[ResponseT],
    timeout_s: float | None = ETCD_TIMEOUT_S,
) -> ResponseT:
    """POST `body` to `url` (GET if it is None). Every failure raises `LogUnavailableError`."""
    method, data = ("GET", None) if body is None else ("POST", msgspec.json.encode(body))
    timeout = aiohttp.ClientTimeout(total=timeout_s)
    try:
        async with session.request(method, url, data=data, timeout=timeout) as response:
            content = await response.read()
        if response.status != 200:
            raise LogUnavailableError(f"{url} returned {response.status}: {content[:200]!r}")
        return msgspec.json.decode(content, type=response_type, strict=False)
    except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
        raise LogUnavailableError(f"{url} failed: {type(error).__name__} {error}") from error


class EtcdClient:
    """Calls the member at `url`. After a failed call, the outcome of a write is unknown."""

    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self.session = session
        self.url = url.rstrip("/")

    async def _call_method(
        self,
        path: str,
        body: Request,
        response_type: type[ResponseT],
        timeout_s: float | None = ETCD_TIMEOUT_S,
    ) -> ResponseT:
        url = f"{self.url}/v3/{path}"
        return await request_json(self.session, url, body, response_type, timeout_s)

    async def run_transaction(self, transaction: Request) -> TransactionResponse:
        """Run `transaction`, which has the keys compare, success and failure."""
        return await self._call_method("kv/txn", transaction, TransactionResponse)

    async def compact_history(self, revision: int) -> None:
        """Discard deleted and overwritten values below `revision`."""
        await self._call_method("kv/compaction", {"revision": revision}, object)

    async def get_status(self) -> MemberStatus:
        """Return the member's local view."""
        return await self._call_method("maintenance/status", {}, MemberStatus)

    async def defragment_database(self) -> None:
        """Return the database file's free pages to the file system.

        This blocks the member until it is done, so a timeout could only start it again.
        """
        await self._call_method("maintenance/defragment", {}, object, timeout_s=None)

    async def list_space_alarms(self) -> set[int]:
        """Return the IDs of the members, current or removed, whose NOSPACE alarm is active."""
        response = await self._call_method("maintenance/alarm", {"action": "GET"}, _AlarmList)
        return {item.member_id for item in response.alarms if item.alarm == "NOSPACE"}

    async def clear_space_alarm(self, member_id: int) -> None:
        """Withdraw the NOSPACE alarm that `member_id` raised."""
        body: Request = {"action": "DEACTIVATE", "memberID": member_id, "alarm": "NOSPACE"}
        await self._call_method("maintenance/alarm", body, object)

    async def list_members(self) -> list[Member]:
        """Return the member list, which may be stale."""
        return (await self._call_method("cluster/member/list", {}, _MemberList)).members

    async def add_learner(self, peer_url: str) -> list[Member]:
        """Add a non-voting member and return the new member list."""
        body: Request = {"peerURLs": [peer_url], "isLearner": True}
        return (await self._call_method("cluster/member/add", body, _MemberList)).members

    async def add_voter(self, peer_url: str) -> None:
        """Add a member that counts toward the quorum size at once."""
        await self._call_method("cluster/member/add", {"peerURLs": [peer_url]}, object)

    async def promote_learner(self, member_id: int) -> None:
        """Make a learner a voter. Fails until it has caught up."""
        await self._call_method("cluster/member/promote", {"ID": member_id}, object)

    async def update_member(self, member_id: int, peer_url: str) -> None:
        """Change the URL at which the other members reach `member_id`."""
        body: Request = {"ID": member_id, "peerURLs": [peer_url]}
        await self._call_method("cluster/member/update", body, object)

    async def remove_member(self, member_id: int) -> None:
        """Remove a member. The cluster rejects `member_id` from then on."""
        await self._call_method("cluster/member/remove", {"ID": member_id}, object)
