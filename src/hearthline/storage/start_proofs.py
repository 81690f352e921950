"""Lets an upload that moves from a failed or a lagging node keep the time at which it began.

The first node signs that time with the round's secret. The next checks that it has failed or has
the whole update in time, unless it has itself referred the worker.
"""

import asyncio
import hmac
import re

from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.reveal_sender import UploadState
from hearthline.protocol.crypto import Signed, encode_tagged
from hearthline.protocol.messages import Reveal
from hearthline.storage.allowances import UploadKey, UploadStart
from hearthline.storage.context import NodeContext
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.storage.orphans import fetch_stamps_ms, get_reveal_key
from hearthline.storage.reachability import NODE_STATE_PATH
from hearthline.timing import NODE_TIMEOUT_S

_PROOF_PATTERN = re.compile(r"([0-9]{1,18})\.([0-9]{1,18})\.([0-9a-f]{64})\.(.*)")
_REFERRAL = ""  # instead of the name of the first node


class StartProofs:
    """Issues and redeems `UploadState.start_proof`."""

    def __init__(self, context: NodeContext, heartbeats: HeartbeatLogger) -> None:
        self._context = context
        self._heartbeats = heartbeats
        self._allowances = heartbeats.planner.allowances

    def issue_proof(self, key: UploadKey) -> str:
        """Return the proof for the upload `key`, or "" unless that is timely at its pace."""
        now_ms = self._context.coordinator.get_max_pool_time_ms()
        start = self._allowances.get_start(key, now_ms) if now_ms else None
        return self._encode_proof(key, start, self._context.name) if start else ""

    def issue_referral(self, key: UploadKey, arrival_ms: int) -> str:
        """Return the proof for the request of `arrival_ms`, which this node sends to another."""
        start = UploadStart(arrival_ms, self._heartbeats.read_clock_ms())
        return self._encode_proof(key, start, _REFERRAL)

    def _encode_proof(self, key: UploadKey, start: UploadStart, name: str) -> str:
        mac = self._compute_mac(key, start, name)
        return mac and f"{start.start_ms}.{start.issued_ms}.{mac}.{name}"

    def redeem_proof(self, message: Signed[Reveal], proof: str) -> None:
        """Credit the upload of `message` with its lost time. An invalid `proof` has no effect."""
        key = get_reveal_key(message)
        if match := _PROOF_PATTERN.fullmatch(proof):
            start, name = UploadStart(int(match[1]), int(match[2])), match[4]
            is_valid = hmac.compare_digest(match[3], self._compute_mac(key, start, name))
            if is_valid and name == _REFERRAL:
                self._allowances.credit_referral(key, start)
            elif is_valid and self._allowances.claim_start(key, start):
                self._context.start_task(self._decide_claim(message, name, start.issued_ms))

    def _compute_mac(self, key: UploadKey, start: UploadStart, name: str) -> str:
        if not (seeds := self._context.get_seeds(key[0])):
            return ""
        data = encode_tagged("upload-start", *key, *start, name)
        return hmac.new(seeds.checksum.encode(), data, "sha256").hexdigest()

    async def _decide_claim(self, message: Signed[Reveal], name: str, issued_ms: int) -> None:
        """A timely stamp counts at once: its node may restart before this upload can borrow it."""
        has_failed, stamps_ms = await asyncio.gather(
            self._has_node_failed(name, issued_ms), fetch_stamps_ms(self._context, message, [name])
        )
        is_timely = any(ms <= self._context.status.reveal_deadline_ms for ms in stamps_ms)
        self._allowances.decide_claim(get_reveal_key(message), has_failed or is_timely)

    async def _has_node_failed(self, name: str, since_ms: int) -> bool:
        peers = self._context.peers
        if name in peers.health.down_names | peers.health.slow_names:
            return True
        try:
            async with asyncio.timeout(NODE_TIMEOUT_S):
                state = await peers.send_request(name, "GET", NODE_STATE_PATH, UploadState)
        except REQUEST_ERRORS:
            return name not in peers.health.cut_names  # else a coordinator still reaches it
        lacks_log = self._heartbeats.is_connected and not state.is_connected
        return lacks_log or state.interrupted_ms >= since_ms
