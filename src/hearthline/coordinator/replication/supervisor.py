"""Keeps one etcd member running for a coordinator, without ever trusting its disk.

A member that restarts on an old or empty directory has forgotten votes and acknowledgements, and
cannot detect that. So a stopped member joins a running quorum as a new learner. When no quorum is
running, all coordinators take part in the recovery that `recovery.py` describes.
"""

import asyncio
import logging
import os
import random
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

from hearthline.client.concurrency import open_task_group, run_with_timeout
from hearthline.coordinator.replication import membership, recovery
from hearthline.coordinator.replication.etcd_log import MAX_ELECTION_TIMEOUT_COUNT, EtcdLog
from hearthline.coordinator.replication.etcd_process import QUOTA_SIZE, EtcdLauncher
from hearthline.coordinator.replication.inspection import (
    SERVED_MARKER,
    VoterDisk,
    inspect_directory,
)
from hearthline.coordinator.replication.log import LogUnavailableError
from hearthline.coordinator.replication.peers import PeerGroup, PeerState, Stage
from hearthline.coordinator.replication.placeholders import replace_unresolvable_urls
from hearthline.coordinator.replication.uplink import UplinkMonitor
from hearthline.coordinator.replication.wal import EMPTY_POSITION, commit_all_entries
from hearthline.coordinator.timing import MAINTENANCE_INTERVAL_S
from hearthline.pool.files import write_atomically
from hearthline.timing import LOG_TIMEOUT_S, POLL_INTERVAL_S

_logger = logging.getLogger(__name__)

DATA_LOSS_MARKER = "accept-data-loss"
SLOW_UPLINK_REASON = "its uplink is far slower than those of the other coordinators"
_PROBE_FILE = "write-probe"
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
        uplink: UplinkMonitor,
        directory: Path,
        election_ms: int,
    ) -> None:
        self._peers = peers
        self._launcher = launcher
        self._log = log
        self._uplink = uplink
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
        with suppress(OSError, ValueError):  # up to release 0.3.0, the marker was empty
            self._peers.state.cluster_id = int((self._directory / SERVED_MARKER).read_text(), 16)
        while True:
            try:
                await self._start_member()
            except (LogUnavailableError, OSError) as error:
                # The message of an OSError can name another temporary file in each attempt.
                message = getattr(error, "strerror", None) or str(error)
                if message != self._last_message:
                    _logger.warning("the etcd member is stopped: %s", error)
                self._last_message = message
            delay_s = POLL_INTERVAL_S
            if self._peers.state.stage is not Stage.STOPPED:
                self._peers.reset_state()
                delay_s *= self._get_backoff_factor() * random.uniform(1, 2)
            await asyncio.sleep(delay_s)

    async def _start_member(self) -> None:
        state = self._peers.state
        reserved_by, states = state.reserved_by, await self._peers.fetch_states()
        if state.reserved_by != reserved_by:
            return  # `states` may precede a recovery
        if contact_name := membership.choose_contact(self._peers, states):
            await self._join_quorum(contact_name, states)
        elif recovery.is_cluster_starting(self._peers, states):
            await self._start_initial_voter()
        elif state.position is None:
            await self._read_disk()
        elif recovery.choose_source(self._peers, states) == self._peers.own.name:
            await self._recover_cluster(states)

    async def _join_quorum(self, serving_name: str, states: dict[str, PeerState]) -> None:
        own, state, contact = self._peers.own, self._peers.state, states[serving_name]
        # A peer that does not list this coordinator would not wait for it in a recovery, so it must
        # not become a member. One that still is a member counts in the quorum until a shrink ends.
        is_leaving = any(
            own.name not in peer.peer_urls for peer in states.values()
        ) and membership.has_own_member(
            self._peers, await self._peers.get_client(serving_name).list_members()
        )
        accepted_urls = (own.etcd_peer_url, None) if is_leaving else (own.etcd_peer_url,)
        for name, peer in sorted(states.items()):
            if peer.peer_urls.get(own.name) not in accepted_urls:
                raise LogUnavailableError(
                    f"the pool.toml of {name} does not list {own.name} at {own.etcd_peer_url}; "
                    f"restart {name} with one that does, or stop {own.name} if it was replaced"
                )
        if state.cluster_id not in (0, contact.cluster_id):
            raise LogUnavailableError(
                f"{self._directory.parent} belongs to etcd cluster {state.cluster_id:x}, but "
                f"{serving_name} runs {contact.cluster_id:x}; if that directory is from before "
                f"the last restore, move it away and restart {own.name}"
            )
        state.stage, state.required_voter_count = Stage.JOINING, contact.required_voter_count
        if state.required_voter_count and state.position is None:
            await self._read_disk()  # deletes the directories of failed attempts
        # A coordinator whose disk fails must not occupy the only learner position.
        await asyncio.to_thread(write_atomically, self._directory / _PROBE_FILE, b"\0")
        members = await membership.register_learner(self._peers, serving_name, is_leaving)
        self._failure_count += 1
        _logger.info("joining the etcd cluster as a learner through %s", serving_name)
        if not state.required_voter_count:
            # A quorum without this member committed the change, so it has every acknowledged write.
            await self._delete_directories(keep=None)
        peer_urls = membership.get_peer_urls(self._peers, members)
        async with replace_unresolvable_urls(self._peers, peer_urls, serving_name) as urls:
            await self._run_empty_member(urls, "existing")

    async def _read_disk(self) -> None:
        disks = [
            await inspect_directory(self._launcher, directory)
            for directory in self._directory.glob("etcd-*")
        ]
        best = max(filter(None, disks), key=lambda disk: disk.state.position, default=None)
        await self._delete_directories(keep=best.directory if best else None)
        self._best_disk, state = best, self._peers.state
        state.position = best.state.position if best else EMPTY_POSITION
        state.is_erased = not (best or (self._directory / SERVED_MARKER).exists())
        if best and state.position.term > recovery.BOOTSTRAP_TERM:
            state.cluster_id = best.state.cluster_id

    async def _recover_cluster(self, states: dict[str, PeerState]) -> None:
        state, disk = self._peers.state, self._best_disk
        if disk is not None and disk.state.commit_index < disk.state.position.entry_index:
            # Otherwise `force-new-cluster` discards these entries. They can change the member list.
            await asyncio.to_thread(commit_all_entries, disk.directory)
            await self._read_disk()
            return
        marker = self._directory / DATA_LOSS_MARKER
        reason = recovery.describe_data_loss(self._peers, states, disk)
        if reason and not marker.exists():
            raise LogUnavailableError(
                f"{reason}, or create the file {marker} to continue from this log"
            )
        await recovery.reserve_peers(self._peers, states)
        if disk is None:
            state.reserved_by, state.creates_cluster = state.attempt_id, True
            await self._start_initial_voter()
            return
        _logger.info("recovering the etcd cluster from this log at %s", state.position)
        for name in recovery.list_voter_names(self._peers, disk) - states.keys():
            _logger.warning("removed etcd member %s", name)
        await asyncio.to_thread(commit_all_entries, disk.directory, state.reserved_term)
        state.required_voter_count = recovery.count_required_voters(len(states))
        self._failure_count += 1
        await self._run_member(disk.directory, {"force-new-cluster": "true"})

    async def _start_initial_voter(self) -> None:
        self._peers.state.stage = Stage.JOINING
        _logger.info("starting an empty voter of the new etcd cluster")
        self._failure_count += 1
        await self._run_empty_member(self._peers.state.peer_urls, "new")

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

    async def _run_member(self, directory: Path, options: dict[str, str]) -> None:
        """Run etcd until it exits or must stop, and raise the reason."""
        try:
            async with (
                self._launcher.run_member(directory, options) as process,
                open_task_group() as tasks,
            ):
                tasks.create_task(self._follow_leader())
                tasks.create_task(self._stop_when_stalled())
                tasks.create_task(self._maintain_member(directory))
                tasks.create_task(self._yield_while_slow(process))
                raise LogUnavailableError(f"etcd exited with status {await process.wait()}")
        finally:
            self._leader = (0, 0)
            self._log.set_leader(None, 0)

    async def _follow_leader(self) -> None:
        """Requests to a failed leader hang until this notices the new one."""
        due_s = 0.0
        while True:
            if self._log.may_have_new_leader() or time.monotonic() >= due_s:
                with suppress(LogUnavailableError):
                    await self._update_leader()
                    due_s = time.monotonic() + LOG_TIMEOUT_S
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
        elif (status.leader, status.raft_term) != self._leader or not self._log.get_leader_name():
            members = await self._client.list_members()
            names = {member.id: self._peers.get_member_name(member) for member in members}
            if len(members) == 1 and self._peers.own.name not in names.values():
                # The source of this recovery has moved to another address.
                await self._client.update_member(members[0].id, self._peers.own.etcd_peer_url)
                return
            if sum(not member.is_learner for member in members) >= state.required_voter_count:
                state.required_voter_count = 0
            state.cluster_id = status.header.cluster_id
            self._set_leader(names.get(status.leader), status.leader, status.raft_term)

    def _set_leader(self, name: str | None, member_id: int, term: int) -> None:
        self._leader = (member_id, term)
        self._peers.state.stage = Stage.JOINING if name is None else Stage.SERVING
        if name is not None and name not in self._peers.coordinators:
            name = self._peers.own.name  # requests cannot be forwarded to an unlisted coordinator
        self._peers.state.leader_name, self._peers.state.leader_term = name, term
        self._log.set_leader(None if self._peers.state.required_voter_count else name, term)

    async def _stop_when_stalled(self) -> None:
        """Raise when the member stays without a leader although a restart could give it one.

        That is the case when it has to rejoin a quorum, or when all supervisors can take part in
        a recovery. Otherwise the member keeps running, because its vote may still be needed.
        """
        stalled_s = 0.0  # counted in polls, so that a pause of this process does not add to it
        had_quorum = False
        while True:
            await asyncio.sleep(2 * POLL_INTERVAL_S)
            is_serving = self._peers.state.stage is Stage.SERVING
            states = {} if is_serving else await self._peers.fetch_states()
            has_quorum = any(state.stage is Stage.SERVING for state in states.values())
            can_restart = has_quorum or self._peers.is_unanimous(states)
            is_unchanged, had_quorum = has_quorum == had_quorum, has_quorum
            stalled_s = stalled_s + 2 * POLL_INTERVAL_S if can_restart and is_unchanged else 0.0
            timeout_s = (
                1 + MAX_ELECTION_TIMEOUT_COUNT * self._election_s
            ) * self._get_backoff_factor()
            if has_quorum:
                timeout_s *= 4  # a learner may be receiving a snapshot
            if stalled_s > timeout_s:
                if not has_quorum or await membership.is_rejoin_useful(self._peers, states):
                    raise LogUnavailableError(f"the member had no leader for {stalled_s:.0f} s")
                stalled_s = 0.0

    async def _yield_while_slow(self, process: asyncio.subprocess.Process) -> None:
        """While the uplink is slow, leave the clients and the leadership to the other members.

        The member keeps its vote. A leader is paused until the others have elected a successor,
        since etcd's own handover needs the slow link.
        """
        pause_s = 2 * MAX_ELECTION_TIMEOUT_COUNT * self._election_s  # queued heartbeats drain first
        pause_count, next_pause_s = 0, 0.0
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            leader_name, is_slow = self._log.get_leader_name(), self._uplink.is_slow
            if leader_name != self._peers.own.name:
                pause_count = 0 if leader_name else pause_count
                self._log.set_write_failure(SLOW_UPLINK_REASON if is_slow else None)
            elif is_slow and self._log.has_slow_request() and time.monotonic() > next_pause_s:
                _logger.warning("giving up the leadership: %s", SLOW_UPLINK_REASON)
                self._log.set_write_failure(SLOW_UPLINK_REASON)
                with suppress(ProcessLookupError):
                    os.kill(process.pid, signal.SIGSTOP)
                    with suppress(TimeoutError):
                        await run_with_timeout(self._wait_for_successor(), pause_s)
                    os.kill(process.pid, signal.SIGCONT)
                await asyncio.sleep(2 * self._election_s)  # until it has learned of its successor
                pause_count = min(pause_count + 1, _MAX_BACKOFF_EXPONENT)
                next_pause_s = time.monotonic() + pause_s * 2 ** (pause_count - 1)
            else:
                self._log.set_write_failure(None)

    async def _wait_for_successor(self) -> None:
        term = self._peers.state.leader_term
        while not any(
            state.leader_name and state.leader_term > term
            for state in (await self._peers.fetch_states()).values()
        ):
            await asyncio.sleep(self._election_s)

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
        self._peers.state.creates_cluster = False
        for path in (directory / SERVED_MARKER, self._directory / SERVED_MARKER):
            await asyncio.to_thread(write_atomically, path, b"%x" % self._peers.state.cluster_id)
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
