"""Reads the Raft state in a stopped member's directory. etcd has no API for it without a quorum."""

import asyncio
import re
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec

from hearthline.coordinator.replication.etcd_client import Member
from hearthline.coordinator.replication.etcd_process import EtcdLauncher
from hearthline.coordinator.replication.log import LogUnavailableError

# This file marks a member directory, and its parent, once the member has served as a voter.
SERVED_MARKER = "served"

# etcd names a Unix socket after the host and port of its URL, in the working directory.
_PEER_SOCKET, _METRICS_SOCKET = "localhost:1", "localhost:2"
_OPTIONS: dict[str, object] = {
    "listen-peer-urls": f"unix://{_PEER_SOCKET}",
    "listen-metrics-urls": f"unix://{_METRICS_SOCKET}",
    "listen-client-urls": "unix://localhost:3",
    "advertise-client-urls": "unix://localhost:3",
    "pre-vote": "true",
}
_RAFT_START_PATTERN = re.compile(
    rb"newRaft (?P<id>[0-9a-f]+) .* commit: (?P<commit>\d+), applied: (?P<applied>\d+), "
    rb"lastindex: (?P<index>\d+), lastterm: (?P<term>\d+)\]"
)
_APPLIED_PATTERN = re.compile(rb"^etcd_server_proposals_applied_total (\S+)", re.MULTILINE)
_ERROR_PATTERN = re.compile(rb'panic: .*|"error":"[^"]*"|flag provided.*')
_POLL_INTERVAL_S = 0.02


class RaftPosition(NamedTuple):
    """The last entry of a member's Raft log. A greater position is a more advanced log."""

    term: int
    entry_index: int


EMPTY_POSITION = RaftPosition(0, 0)


class VoterDisk(NamedTuple):
    """A voter's `directory`, its last entry (committed or not) and its committed member list."""

    directory: Path
    position: RaftPosition
    members: list[Member]


def _has_records(wal_path: Path) -> bool:
    """Return False for a file whose data a power loss dropped; a record starts with its length."""
    with wal_path.open("rb") as file:
        return any(file.read(8))


async def inspect_directory(launcher: EtcdLauncher, directory: Path) -> VoterDisk | None:
    """Return the state in `directory`, or None if it is empty or its member was still joining."""
    if not any(map(_has_records, directory.glob("member/wal/*.wal"))):
        return None
    output = b""
    with tempfile.TemporaryDirectory() as name:
        async with launcher.run_isolated(directory, _OPTIONS, Path(name)) as process:
            assert process.stderr is not None
            while not process.stderr.at_eof():
                with suppress(TimeoutError):
                    async with asyncio.timeout(_POLL_INTERVAL_S):
                        output += await process.stderr.read(2**16)
                start = _RAFT_START_PATTERN.search(output)
                members = await _fetch_replayed_members(Path(name), start) if start else None
                if start and members is not None:
                    voter_ids = {member.id for member in members if not member.is_learner}
                    position = RaftPosition(int(start["term"]), int(start["index"]))
                    is_voter = int(start["id"], 16) in voter_ids
                    return VoterDisk(directory, position, members) if is_voter else None
    if not (directory / SERVED_MARKER).exists():
        return None  # a power loss while etcd creates its files leaves them unreadable
    reason = b"; ".join(_ERROR_PATTERN.findall(output)[-2:]).decode(errors="replace")
    raise LogUnavailableError(
        f"etcd cannot read {directory} ({reason}); "
        "free disk space, or delete the directory if it is corrupt"
    )


async def _fetch_replayed_members(
    socket_directory: Path, start: re.Match[bytes]
) -> list[Member] | None:
    """Return the member list, or None until etcd has applied all of its committed entries."""
    try:
        metric = _APPLIED_PATTERN.search(
            await _fetch_page(socket_directory / _METRICS_SOCKET, "metrics")
        )
        if metric is None or max(float(metric[1]), int(start["applied"])) < int(start["commit"]):
            return None
        data = await _fetch_page(socket_directory / _PEER_SOCKET, "members")
    except aiohttp.ClientError:
        return None
    # This endpoint spells the key "id", and the gateway spells it "ID".
    return [
        msgspec.convert(item | {"ID": item["id"]}, Member)
        for item in msgspec.json.decode(data) or []
    ]


async def _fetch_page(socket_path: Path, page: str) -> bytes:
    connector = aiohttp.UnixConnector(str(socket_path))
    async with (
        aiohttp.ClientSession(connector=connector, raise_for_status=True) as session,
        session.get(f"http://localhost/{page}") as response,
    ):
        return await response.read()
