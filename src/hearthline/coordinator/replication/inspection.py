"""Reads the Raft state in a stopped member's directory. etcd has no API for it without a quorum."""

import asyncio
import sys
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec
from prometheus_client.parser import text_string_to_metric_families

from hearthline.coordinator.replication.etcd_client import Member
from hearthline.coordinator.replication.etcd_process import EtcdLauncher
from hearthline.coordinator.replication.log import LogUnavailableError
from hearthline.coordinator.replication.wal import WalState, list_wal_files, read_wal_state
from hearthline.timing import POLL_INTERVAL_S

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
    # An only voter would elect itself, which advances its log. These are etcd's longest timeouts.
    "initial-election-tick-advance": "false",
    "heartbeat-interval": 10_000,
    "election-timeout": 50_000,
    "log-level": "error",
}
_APPLIED_INDEX_METRIC = "etcd_server_proposals_applied_total"
_MAX_ERROR_SIZE = 600


class VoterDisk(NamedTuple):
    """A voter's `directory`, the state in its log and its committed member list."""

    directory: Path
    state: WalState
    members: list[Member]


def _has_records(wal_path: Path) -> bool:
    """Return False for a file whose data a power loss dropped; a record starts with its length."""
    with wal_path.open("rb") as file:
        return any(file.read(8))


async def inspect_directory(launcher: EtcdLauncher, directory: Path) -> VoterDisk | None:
    """Return the state in `directory`, or None if it is empty or its member was still joining."""
    if not any(map(_has_records, list_wal_files(directory))):
        return None
    output = b""
    state: WalState | None = None
    with tempfile.TemporaryDirectory() as name:
        async with launcher.run_isolated(directory, _OPTIONS, Path(name)) as process:
            assert process.stderr is not None
            # The address of a Unix socket has at most 107 bytes, which TMPDIR can exceed.
            socket_directory = Path(f"/proc/{process.pid}/cwd" if sys.platform == "linux" else name)
            while not process.stderr.at_eof():
                with suppress(TimeoutError):
                    async with asyncio.timeout(POLL_INTERVAL_S):
                        output += await process.stderr.read(2**16)
                with suppress(aiohttp.ClientError):
                    applied_index = await _fetch_applied_index(socket_directory)
                    state = state or await asyncio.to_thread(read_wal_state, directory)
                    if max(applied_index, state.snapshot_index) >= state.commit_index:
                        members = await _fetch_members(socket_directory)
                        voter_ids = {member.id for member in members if not member.is_learner}
                        disk = VoterDisk(directory, state, members)
                        return disk if state.member_id in voter_ids else None
    if not (directory / SERVED_MARKER).exists():
        return None  # a power loss while etcd creates its files leaves them unreadable
    reason = output[:_MAX_ERROR_SIZE].decode(errors="replace")
    raise LogUnavailableError(
        f"etcd cannot read {directory} ({reason}); "
        "free disk space, or delete the directory if it is corrupt"
    )


async def _fetch_applied_index(socket_directory: Path) -> float:
    page = await _fetch_page(socket_directory / _METRICS_SOCKET, "metrics")
    families = text_string_to_metric_families(page.decode())
    return sum(item.samples[0].value for item in families if item.name == _APPLIED_INDEX_METRIC)


async def _fetch_members(socket_directory: Path) -> list[Member]:
    data = await _fetch_page(socket_directory / _PEER_SOCKET, "members")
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
