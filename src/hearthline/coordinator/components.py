"""The parts of one running coordinator."""

import time
from collections import Counter
from pathlib import Path

from msgspec import Raw

from hearthline.coordinator.concurrency import Pacer, TaskCache
from hearthline.coordinator.heartbeats import HeartbeatTable
from hearthline.coordinator.held_out_store import HeldOutStore
from hearthline.coordinator.log_archiver import LogArchiver
from hearthline.coordinator.log_reader import LogReader
from hearthline.coordinator.peer_health import PeerHealth
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.replication.log import Log
from hearthline.coordinator.replication.roster import Roster
from hearthline.coordinator.submissions import SubmissionHandler
from hearthline.coordinator.timing import FEED_POLL_GAP_S
from hearthline.coordinator.tokens import TokenTable
from hearthline.coordinator.writer import Writer
from hearthline.pool.coordinator_list import CoordinatorList
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.service.admission import AdmissionQueue

# Responses of one coordinator until the seal. Without a limit, each validator polls once per round
# trip for as long as reveals are logged, which takes the whole event loop from the log.
MAX_REVEAL_FEEDS_PER_S = 400


class Coordinator:
    """What request handlers and background tasks share."""

    def __init__(
        self,
        pool: PoolDirectory,
        name: str,
        log: Log,
        replica: Replica,
        peers: Peers,
        data_directory: Path,
        roster: Roster,
    ) -> None:
        self.pool = pool
        self.name = name
        self.replica = replica
        self.peers = peers
        self.roster = roster
        self.peer_health = PeerHealth(name, peers)
        self.reader = LogReader(log, replica, peers)
        self.archiver = archiver = LogArchiver(
            pool, name, replica, self.reader, peers, data_directory
        )
        self.writer = Writer(name, log, replica, self.reader, peers, archiver)
        self.submissions = SubmissionHandler(pool, replica, self.reader, self.writer, archiver)
        self.held_out = HeldOutStore(pool.held_out_directory, peers)
        self.tokens = TokenTable(pool, replica)
        self.stream_counts: Counter[str] = Counter()  # by key or principal
        self.relay_counts: Counter[str] = Counter()  # the same, of running relays
        self.poll_expiries_s: dict[PublicKey, float] = {}  # of staked keys without a stream
        self.feed_read_times_s: dict[PublicKey, float] = {}  # of staked keys: the last reply
        self.feed_pacer = Pacer(MAX_REVEAL_FEEDS_PER_S)
        self.heartbeats = HeartbeatTable()
        self.response_cache = TaskCache[Raw](capacity=16)
        self.relay_probe_cache = TaskCache[bool](capacity=1024)
        self.settlement_cache = TaskCache[bytes](capacity=4)
        self.admission_queues = {
            "validator": AdmissionQueue(requests_per_iteration=16),
            "public": AdmissionQueue(requests_per_iteration=8),
        }

    def list_connected_validators(self) -> list[PublicKey]:
        """Return the staked keys that have a stream here, or that poll their feed here."""
        now_s, expiries_s = time.monotonic(), self.poll_expiries_s
        keys = self.replica.machine.pool.stakes
        return [key for key in keys if self.stream_counts[key] or expiries_s.get(key, 0) > now_s]

    def list_feed_readers(self) -> list[PublicKey]:
        """Return the staked keys whose poll of their feed waits here, or has just been answered.

        Unlike its stream, that ends as soon as a paused or cut-off validator gets an event.
        """
        start_s, waiters = time.monotonic() - FEED_POLL_GAP_S, self.replica.waiters
        return [
            key
            for key in self.replica.machine.pool.stakes
            if self.feed_read_times_s.get(key, start_s) > start_s or waiters.count_waiters(key)
        ]

    def adopt_logged_list(self) -> CoordinatorList:
        """Offer the replica's list of coordinators to the roster, and return the later one."""
        membership = self.replica.machine.pool.membership
        if membership.coordinators_version <= self.roster.current.version:
            return self.roster.current
        self.roster.offer_list(logged := CoordinatorList.from_log(membership))
        return logged  # also on a removed coordinator

    async def wait_for_storage_nodes(self) -> None:
        """Wait for a barrier, and refuse with `unavailable` until the log has the storage nodes."""
        await self.reader.wait_for_barrier()
        if not self.replica.machine.pool.storage_nodes:
            raise RefusedError(ErrorCode.UNAVAILABLE, "the storage nodes are not yet in the log")
