"""The parts of one running coordinator."""

from collections import Counter
from typing import Literal

from aiohttp import web
from msgspec import Raw

from hearthline.client.coordinator import WRITER_HEADER
from hearthline.coordinator.concurrency import AdmissionQueue, TaskCache
from hearthline.coordinator.follower import Follower
from hearthline.coordinator.heartbeats import HeartbeatSender
from hearthline.coordinator.held_out_store import HeldOutStore
from hearthline.coordinator.intake import Intake
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.replication.log import Log
from hearthline.coordinator.writer import Writer
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import PublicKey

Caller = Literal["operator", "validator", "committer", "public"]


class Coordinator:
    """What request handlers and background tasks share."""

    def __init__(
        self, pool: PoolDirectory, name: str, log: Log, replica: Replica, peers: Peers
    ) -> None:
        self.pool = pool
        self.name = name
        self.replica = replica
        self.follower = Follower(log, replica, peers)
        self.writer = Writer(name, log, replica, self.follower, peers)
        self.intake = Intake(pool, replica, self.follower, self.writer)
        self.held_out = HeldOutStore(pool.held_out_directory, pool.genesis.model, peers)
        self.heartbeats = HeartbeatSender(self.mark_response)
        self.response_cache = TaskCache[Raw](capacity=16)
        self.bulk_cache = TaskCache[bytes](capacity=2)
        self.bulk_response_count = 0
        self.feed_poll_counts = Counter[PublicKey]()  # in progress, without the operator token
        # Commits have no queue here: `Intake` admits them in batches.
        self.admission_queues: dict[Caller, AdmissionQueue] = {
            "operator": AdmissionQueue(requests_per_iteration=16),
            "validator": AdmissionQueue(requests_per_iteration=16),
            "public": AdmissionQueue(requests_per_iteration=8),
        }

    def mark_response(self, response: web.StreamResponse) -> web.StreamResponse:
        """Return `response`, with `WRITER_HEADER` if this coordinator is the writer."""
        if self.replica.writer == self.name:
            response.headers[WRITER_HEADER] = "1"
        return response
