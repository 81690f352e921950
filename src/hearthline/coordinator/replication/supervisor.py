"""Keeps one etcd member running for a coordinator, without ever trusting its disk.

A member that restarts on an old or empty directory has forgotten votes and acknowledgements, and
cannot detect that. So a stopped member joins a running quorum as a new learner. When no quorum is
running, all coordinators take part in the recovery that `recovery.py` describes.
"""

import asyncio
import logging
import random
import shutil
from contextlib import suppress
from pathlib import Path

from hearthline.client.concurrency import open_task_group
from hearthline.coordinator.replication import membership, recovery
from hearthline.coordinator.replication.etcd_log import MAX_ELECTION_TIMEOUT_COUNT, EtcdLog
from hearthline.coordinator.replication.etcd_process import QUOTA_SIZE, EtcdLauncher
from hearthline.coordinator.replication.inspection import (
    SERVED_MARKER,
    VoterDisk,
    inspect_directory,
)
from hearthline.coordinator.replication.log import LogUnavailableError
from hearthline.coordinator.replication.peers import BootstrapConfig, PeerGroup, PeerState, Stage
from hearthline.coordinator.replication.placeholders import replace_unresolvable_urls
from hearthline.coordinator.replication.wal import EMPTY_POSITION
from hearthline.coordinator.timing import MAINTENANCE_INTERVAL_S
from hearthline.pool.files import write_atomically
from hearthline.timing import POLL_INTERVAL_S

_logger = logging.getLogger(__name__)

DATA_LOSS_MARKER = "accept-data-loss"
_MIN_FREE_SIZE = 256 * 2**20  # etcd reuses free pages, so only a large excess is defragmented
_MAX_BACKOFF_EXPONENT = 5
_MAX_STATUS_FAILURES = 3  # one timeout may only mean that this process was paused or overloaded


class MemberSupervisor:
    """Runs the etcd member of `peers.own` in subdirectories of `directory`."""

    def __init__(
        self,
        peers: PeerGroup,
        launcher: EtcdLauncher,
        log: EtcdLog,
        directory: Path,
        election_ms: int,
    ) -> None:
        self._peers = peers
        self._launcher = launcher
        self._log = log
        self._directory = directory
        self._client = peers.get_client(peers.own.name)
        self._election_s = election_ms / 1000
        self._best_disk: VoterDisk | None = None
        self._failure_count = 0  # consecutive starts after which the member never served
        self._status_failure_count = 0
        self._leader = (0, 0)  # member ID and term
        self._last_message = ""

    async def supervise_member(self) -> None:
        """Start the member, and start it again whenever it stops, until cancelled."""
        while True:
            try:
                await self._start_member()
            except (LogUnavailableError, OSError) as error:
                if str(error) != self._last_message:
                    _logger.warning("the etcd member is stopped: %s", error)
                self._last_message = str(error)
            delay_s = POLL_INTERVAL_S
            if self._peers.state.stage is not Stage.STOPPED:
                self._peers.reset_state()
                delay_s *= self._get_backoff_factor() * random.uniform(1, 2)
            await asyncio.sleep(delay_s)

    async def _start_member(self) -> None:
        states = await self._peers.fetch_states()
        if contact_name := membership.choose_contact(self._peers, states):
            await self._join_quorum(contact_name, states)
        elif bootstrap := recovery.find_bootstrap(self._peers, states):
            source_name = next(name for name in states if states[name].bootstrap is bootstrap)
            await self._start_empty_voter(bootstrap, source_name)
        elif self._peers.state.position is None:
            await self._read_disk()
        elif recovery.choose_source(self._peers, states) == self._peers.own.name:
            await self._recover_cluster(states)

    async def _join_quorum(self, serving_name: str, states: dict[str, PeerState]) -> None:
        for name, state in states.items():
            # A peer that does not list this coordinator would not wait for it in a recovery.
            if self._peers.own.name not in state.coordinator_names:
                raise LogUnavailableError(
                    f"restart {name} with a pool.toml that lists {self._peers.own.name}"
                )
        self._peers.state.stage = Stage.JOINING
        members = await membership.register_learner(self._peers, serving_name)
        _logger.info("joining the etcd cluster as a learner through %s", serving_name)
        # A quorum without this member committed the change, so it holds every acknowledged write.
        await self._delete_directories(keep=None)
        await self._join_cluster(membership.get_peer_urls(self._peers, members), serving_name)

    async def _read_disk(self) -> None:
        disks = [
            await inspect_directory(self._launcher, directory)
            for directory in self._directory.glob("etcd-*")
        ]
        best = max(filter(None, disks), key=lambda disk: disk.position, default=None)
        await self._delete_directories(keep=best.directory if best else None)
        self._best_disk = best
        self._peers.state.position = best.position if best else EMPTY_POSITION
        self._peers.state.is_erased = not (best or (self._directory / SERVED_MARKER).exists())

    async def _recover_cluster(self, states: dict[str, PeerState]) -> None:
        marker = self._directory / DATA_LOSS_MARKER
        if recovery.is_majority_erased(states) and not marker.exists():
            raise LogUnavailableError(
                "a majority of coordinators have empty disks, so acknowledged writes may be lost; "
                f"restore their disks, or create the file {marker} to continue from this log"
            )
        await recovery.reserve_peers(self._peers, states)
        state = self._peers.state
        if self._best_disk is None:
            urls = {name: item.etcd_peer_url for name, item in self._peers.coordinators.items()}
            state.reserved_by = state.attempt_id
            state.bootstrap = BootstrapConfig(list(urls), urls, is_new_cluster=True)
            await self._start_empty_voter(state.bootstrap, self._peers.own.name)
        else:
            _logger.info("recovering the etcd cluster from this log at %s", state.position)
            bootstrap = recovery.build_bootstrap(self._peers, self._best_disk.members)
            await self._run_member(self._best_disk.directory, {}, bootstrap)

    async def _start_empty_voter(self, bootstrap: BootstrapConfig, source_name: str) -> None:
        self._peers.state.stage = Stage.JOINING
        cluster_state = "new" if bootstrap.is_new_cluster else "existing"
        _logger.info("starting an empty voter of the %s etcd cluster", cluster_state)
        if bootstrap.is_new_cluster:
            await self._run_empty_member(bootstrap.peer_urls, cluster_state)
        else:
            await self._join_cluster(bootstrap.peer_urls, source_name)

    async def _join_cluster(self, peer_urls: dict[str, str], contact_name: str) -> None:
        async with replace_unresolvable_urls(self._peers, peer_urls, contact_name) as urls:
            await self._run_empty_member(urls, "existing")

    async def _run_empty_member(self, peer_urls: dict[str, str], cluster_state: str) -> None:
        directory = self._directory / f"etcd-{self._peers.state.attempt_id}"
        directory.mkdir(mode=0o700)
        options = {
            "initial-advertise-peer-urls": peer_urls[self._peers.own.name],
            "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
            "initial-cluster-state": cluster_state,
            "initial-cluster-token": f"hearthline-{self._peers.state.reserved_by}",
        }
        await self._run_member(directory, options)

    async def _run_member(
        self, directory: Path, options: dict[str, str], bootstrap: BootstrapConfig | None = None
    ) -> None:
        """Run etcd until it exits or must stop, and raise the reason."""
        self._failure_count += 1
        try:
            async with (
                self._launcher.run_member(directory, options) as process,
                open_task_group() as tasks,
            ):
                if bootstrap is not None:
                    tasks.create_task(recovery.publish_bootstrap(self._peers, bootstrap))
                tasks.create_task(self._follow_leader())
                tasks.create_task(self._stop_when_stalled())
                tasks.create_task(self._maintain_member(directory))
                raise LogUnavailableError(f"etcd exited with status {await process.wait()}")
        finally:
            self._leader = (0, 0)
            self._log.set_leader(None, 0)

    async def _follow_leader(self) -> None:
        """Requests to a failed leader hang until this notices the new one."""
        while True:
            with suppress(LogUnavailableError):
                await self._update_leader()
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _update_leader(self) -> None:
        state = self._peers.state
        try:
            status = await self._client.get_status()
        except LogUnavailableError:
            self._status_failure_count += 1
            if self._status_failure_count >= _MAX_STATUS_FAILURES:
                self._set_leader(None, 0, 0)
            raise
        self._status_failure_count = 0
        if status.is_learner:
            await membership.promote_learner(self._peers, status.header.member_id)
        elif (status.leader, status.raft_term) != self._leader or state.stage is Stage.JOINING:
            members = await self._client.list_members()
            names = {member.id: self._peers.get_member_name(member) for member in members}
            self._set_leader(names.get(status.leader), status.leader, status.raft_term)

    def _set_leader(self, name: str | None, member_id: int, term: int) -> None:
        self._leader = (member_id, term)
        self._peers.state.stage = Stage.JOINING if name is None else Stage.SERVING
        if name is not None and name not in self._peers.coordinators:
            name = self._peers.own.name  # requests cannot be forwarded to an unlisted coordinator
        self._peers.state.leader_name = name
        self._log.set_leader(name, term)

    async def _stop_when_stalled(self) -> None:
        """Raise when the member stays without a leader although a restart could give it one.

        That is the case when another member has a quorum, or when all supervisors can take part in
        a recovery. Otherwise the member keeps running, because its vote may still be needed.
        """
        stalled_s = 0.0  # counted in polls, so that a pause of this process does not add to it
        while True:
            await asyncio.sleep(2 * POLL_INTERVAL_S)
            is_serving = self._peers.state.stage is Stage.SERVING
            states = {} if is_serving else await self._peers.fetch_states()
            has_quorum = any(state.stage is Stage.SERVING for state in states.values())
            can_restart = has_quorum or self._peers.is_unanimous(states)
            stalled_s = stalled_s + 2 * POLL_INTERVAL_S if can_restart else 0.0
            timeout_s = (
                1 + MAX_ELECTION_TIMEOUT_COUNT * self._election_s
            ) * self._get_backoff_factor()
            if has_quorum:
                timeout_s *= 4  # a learner may be receiving a snapshot
            timeout_s += recovery.compute_startup_delay_s(self._peers, states, self._election_s)
            if stalled_s > timeout_s:
                raise LogUnavailableError(f"the member had no leader for {stalled_s:.0f} s")

    async def _maintain_member(self, directory: Path) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            with suppress(LogUnavailableError):
                await self._log.read_head()
                break
        # The linearizable read shows that this member holds every acknowledged write.
        _logger.info("the etcd member is serving; the leader is %s", self._log.get_leader_name())
        self._failure_count = 0
        self._last_message = ""
        self._peers.state.bootstrap = None
        for path in (directory / SERVED_MARKER, self._directory / SERVED_MARKER):
            await asyncio.to_thread(write_atomically, path, b"")
        (self._directory / DATA_LOSS_MARKER).unlink(missing_ok=True)
        await self._delete_directories(keep=directory)
        while True:
            with suppress(LogUnavailableError):
                await self._run_maintenance()
            await asyncio.sleep(MAINTENANCE_INTERVAL_S)

    async def _run_maintenance(self) -> None:
        status = await self._client.get_status()
        has_alarm = any("NOSPACE" in error for error in status.errors)
        is_leader = status.leader == status.header.member_id
        free_size = status.db_size - status.db_size_in_use
        # `db_size_in_use` includes deleted data until the next write, which an alarm prevents.
        if has_alarm or (free_size > max(_MIN_FREE_SIZE, status.db_size_in_use) and not is_leader):
            await self._client.defragment_database()
        if has_alarm and (await self._client.get_status()).db_size < QUOTA_SIZE * 3 // 4:
            # An alarm outlasts its member, and every restart replaces a member.
            peer_ids = {member.id for member in await self._client.list_members()}
            peer_ids.discard(status.header.member_id)
            for member_id in await self._client.list_space_alarms() - peer_ids:
                await self._client.clear_space_alarm(member_id)
        await membership.remove_unlisted_members(self._peers)

    async def _delete_directories(self, keep: Path | None) -> None:
        # After the rename, an interrupted deletion cannot be mistaken for a corrupt member.
        for directory in set(self._directory.glob("etcd-*")) - {keep}:
            directory.rename(directory.with_name(f"deleted-{directory.name}"))
        for directory in list(self._directory.glob("deleted-*")):
            await asyncio.to_thread(shutil.rmtree, directory)

    def _get_backoff_factor(self) -> int:
        return 1 << min(self._failure_count, _MAX_BACKOFF_EXPONENT)
