"""Clients that flood a benchmark's pool, and a newcomer who competes with them for a slot.

Each runs as one process, and prints one JSON line per round.
"""

import asyncio
import json
import secrets
from collections import Counter
from collections.abc import AsyncIterator

import aiohttp
from nacl.signing import SigningKey

from hearthline.bench.hosted_worker import put_reveal
from hearthline.bench.plan import MachineContext
from hearthline.bench.watcher import PoolWatcher, watch_pool
from hearthline.client.reservations import reserve_slot
from hearthline.client.sessions import create_session
from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.crypto import Signed, get_public_key, sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.messages import Reservation, Reveal
from hearthline.protocol.records import Phase, RoundOpening
from hearthline.protocol.rounds.admission import count_ticket_bits
from hearthline.worker.submission import sign_submission

_NONCES_PER_STEP = 2000  # between two turns of the event loop
_UPLOAD_OVERTIME_S = 3.0
_DRAW_POLL_INTERVAL_S = 0.5


async def run_flood(context: MachineContext, upload_count: int) -> None:
    """Take as many slots as one core can, and commit to updates that are never revealed.

    Up to `upload_count` of the keys keep sending mismatched bytes to the first storage node.
    """
    async with watch_pool(context) as watcher:
        async for opening in _follow_openings(context, watcher):
            flood = _RoundFlood(context, watcher, opening)
            await flood.take_slots()
            await flood.send_uploads(upload_count)
            print(json.dumps({"round_number": opening.round_number, **flood.counts}), flush=True)


async def run_newcomer(context: MachineContext) -> None:
    """In each round, reserve a slot for a new key as the standard worker does."""
    async with watch_pool(context) as watcher:
        async for opening in _follow_openings(context, watcher):
            key, outcome = SigningKey.generate(), "admitted"
            try:
                await reserve_slot(watcher.coordinator, key, context.pool.pool_id, opening)
            except RefusedError as error:
                outcome = error.code
            print(json.dumps({"round_number": opening.round_number, outcome: 1}), flush=True)


async def _follow_openings(
    context: MachineContext, watcher: PoolWatcher
) -> AsyncIterator[RoundOpening]:
    """Skip round 1, in which the honest keys become established."""
    for round_number in range(2, context.plan.scenario.rounds + 1):
        await watcher.wait_for_phase(round_number, Phase.COMMIT)
        yield await watcher.coordinator.get_worker_opening(round_number)


class _RoundFlood:
    def __init__(
        self, context: MachineContext, watcher: PoolWatcher, opening: RoundOpening
    ) -> None:
        self.counts: Counter[str] = Counter()
        self._pool = context.pool
        self._watcher = watcher
        self._opening = opening
        self._reveals: list[Signed[Reveal]] = []
        self._sequence_count = opening.procedure.shard_sequence_count
        header, size = build_update_header(context.pool.genesis.model, self._sequence_count)
        self._data = header.ljust(size, b"\0")

    async def take_slots(self) -> None:
        """Solve one ticket per new key at the current difficulty, while that can win a slot."""
        watcher, opening = self._watcher, self._opening
        key, first_nonce = SigningKey.generate(), 0
        async with asyncio.TaskGroup() as tasks:
            while not watcher.has_reached(opening.round_number, Phase.REVEAL) and not (
                self.counts["pool_full"] and watcher.status.now_ms > watcher.status.draw_deadline_ms
            ):
                arguments = (opening.public_seed, get_public_key(key))
                for nonce in range(first_nonce, first_nonce := first_nonce + _NONCES_PER_STEP):
                    if count_ticket_bits(*arguments, nonce) >= watcher.status.ticket_bits:
                        tasks.create_task(self._reserve_and_commit(key, nonce))
                        key = SigningKey.generate()
                        break
                await asyncio.sleep(0)

    async def send_uploads(self, upload_count: int) -> None:
        """Repeat mismatched uploads until after the deadline."""
        data, url = self._data[:-1] + b"\1", self._pool.config.storage[0].url

        async def repeat_upload(reveal: Signed[Reveal]) -> None:
            while True:
                try:
                    await put_reveal(session, url, reveal, data)
                    self.counts["upload_acknowledged"] += 1
                except RefusedError as error:
                    self.counts[error.code] += 1
                except (aiohttp.ClientError, TimeoutError):
                    self.counts["upload_unanswered"] += 1

        async with (
            create_session(self._pool.config.ca_file) as session,
            asyncio.TaskGroup() as tasks,
        ):
            uploads = [tasks.create_task(repeat_upload(r)) for r in self._reveals[:upload_count]]
            overtime_s = _UPLOAD_OVERTIME_S if uploads else 0.0
            round_number = self._opening.round_number
            await self._watcher.wait_for_anchor(round_number, "reveal_deadline", overtime_s)
            for upload in uploads:
                upload.cancel()

    async def _reserve_and_commit(self, key: SigningKey, nonce: int) -> None:
        client, opening, pool_id = self._watcher.coordinator, self._opening, self._pool.pool_id
        reservation = sign_message(key, pool_id, Reservation(opening.round_number, nonce))
        try:
            if (await client.submit_reservation(reservation)).body.shard_seed is None:
                while self._watcher.status.now_ms <= opening.deadlines.draw_deadline_ms:
                    await asyncio.sleep(_DRAW_POLL_INTERVAL_S)
            messages = sign_submission(
                key, pool_id, opening, self._data, self._sequence_count, salt=secrets.token_hex(32)
            )
            await client.send_request("/v1/commits", dict, messages.commit_request)
        except RefusedError as error:
            self.counts[error.code] += 1
        else:
            self.counts["committed"] += 1
            self._reveals.append(messages.reveal)
