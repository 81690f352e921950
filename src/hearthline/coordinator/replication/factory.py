"""Opens the log implementation that a pool's configuration calls for."""

import ssl
from collections.abc import AsyncIterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, closing
from pathlib import Path

import aiohttp
from yarl import URL

from hearthline.client.concurrency import open_task_group
from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.coordinator.replication.etcd_log import EtcdLog
from hearthline.coordinator.replication.etcd_process import LOOPBACK_HOST, EtcdLauncher
from hearthline.coordinator.replication.log import Log
from hearthline.coordinator.replication.peers import PeerGroup
from hearthline.coordinator.replication.roster import Roster
from hearthline.coordinator.replication.sqlite_log import SqliteLog
from hearthline.coordinator.replication.supervisor import MemberSupervisor
from hearthline.coordinator.replication.uplink import UplinkMonitor
from hearthline.pool.config import PoolConfig
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.errors import HearthlineError

_SQLITE_FILE = "log.sqlite"


def open_log(
    pool: PoolDirectory, name: str, data_directory: Path, roster: Roster
) -> AbstractAsyncContextManager[Log]:
    """Open the log of coordinator `name` in `data_directory`/log, without waiting for a quorum."""
    return open_configured_log(pool.config, pool.secret, name, data_directory / "log", roster)


@asynccontextmanager
async def open_configured_log(
    config: PoolConfig, secret: bytes, name: str, directory: Path, roster: Roster | None = None
) -> AsyncIterator[Log]:
    """Open the log of coordinator `name` in `directory`."""
    directory = directory.absolute()
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    is_replicated = len(config.coordinators) > 1
    if any(directory.glob(_SQLITE_FILE if is_replicated else "etcd-*")):
        raise HearthlineError(
            f"pool.toml lists {len(config.coordinators)} coordinator(s), but {directory} holds the "
            f"log of {'a single coordinator' if is_replicated else 'several coordinators'}: "
            "to change between one and several coordinators, back up the pool and restore it"
        )
    if is_replicated:
        async with _open_etcd_log(config, secret, name, directory, roster) as etcd_log:
            yield etcd_log
    else:
        with closing(SqliteLog(directory / _SQLITE_FILE, name)) as sqlite_log:
            yield sqlite_log


@asynccontextmanager
async def _open_etcd_log(
    config: PoolConfig, secret: bytes, name: str, directory: Path, roster: Roster | None = None
) -> AsyncIterator[Log]:
    (own,) = (coordinator for coordinator in config.coordinators if coordinator.name == name)
    urls = (own.etcd_client_url, own.etcd_peer_url, own.supervisor_url)
    hosts = {LOOPBACK_HOST, *(URL(url).raw_host or "" for url in urls)}
    credentials = write_credentials(secret, hosts, directory)
    launcher = EtcdLauncher(config.etcd, own, credentials)
    context = credentials.create_context(ssl.Purpose.SERVER_AUTH)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=context)) as session:
        peers = PeerGroup(session, config.coordinators, own, directory, roster)
        log = EtcdLog(peers.get_client(name), config.etcd.election_ms)
        uplink = UplinkMonitor(peers, context, log.has_slow_request)
        supervisor = MemberSupervisor(
            peers, launcher, log, uplink, directory, config.etcd.election_ms
        )
        async with (
            peers.serve_state(credentials.create_context(ssl.Purpose.CLIENT_AUTH)),
            open_task_group() as group,
        ):
            tasks = [
                group.create_task(supervisor.supervise_member()),
                group.create_task(log.watch_records()),
                group.create_task(uplink.monitor_uplink()),
            ]
            yield log
            for task in tasks:
                task.cancel()
