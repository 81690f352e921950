"""Recomputes final rounds from their public records and stored updates."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.storage import StorageClient
from hearthline.operations.connection import Connection, connect_pool
from hearthline.operations.record_checks import find_record_problems
from hearthline.pool.held_out import decode_held_out_batch
from hearthline.protocol.crypto import Digest, compute_digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.merge import apply_momentum, apply_step, compute_mean, compute_weighted_sum
from hearthline.protocol.records import PoolInfo, RoundRecord, UpdateResult
from hearthline.protocol.tensors import (
    Buffer,
    decode_model,
    decode_update,
    decode_velocity,
    encode_model,
    encode_velocity,
)

MAX_PROBLEM_COUNT = 20  # per round

_CONCURRENT_FETCH_COUNT = 8
_GROUP_SIZE = 2**25  # bytes of updates that one fetcher collects before it adds them to the sum


class RoundVerdict(msgspec.Struct, frozen=True):
    """The result of verifying one round. Without `problems`, every check passed."""

    round_number: int
    accepted_count: int
    model_digest: Digest
    is_model_checked: bool
    problems: list[str]


class RoundVerifier:
    """Verifies rounds of one pool. Unreachable nodes raise; they are not problems of a round."""

    def __init__(
        self, info: PoolInfo, coordinator: CoordinatorClient, storage: StorageClient
    ) -> None:
        self._connection = Connection(info, coordinator, storage)
        self._genesis = info.genesis
        self._coordinator = coordinator
        self._previous: RoundRecord | None = None
        self._batch_users: dict[tuple[int, int], tuple[int, str]] = {}

    async def verify_range(
        self, first_round: int, last_round: int, *, checks_model: bool = True
    ) -> AsyncIterator[RoundVerdict]:
        """Verify the final rounds from `first_round` to `last_round`, inclusive."""
        await self._coordinator.get_header(last_round)  # raises unless the round is final
        while first_round <= last_round:
            (header,) = await self._coordinator.get_headers(first_round, 1)
            round_number = min(last_round, max(first_round, header.round_number))
            yield await self.verify_round(round_number, checks_model=checks_model)
            first_round = round_number + 1

    async def verify_round(self, round_number: int, *, checks_model: bool = True) -> RoundVerdict:
        """Check a round's record and, if `checks_model`, recompute its model from the updates."""
        previous = await self._fetch_previous_record(round_number)
        record = self._previous = await self._coordinator.get_record(round_number)
        header = record.header
        found = find_record_problems(self._genesis, record, previous)
        problems = await asyncio.to_thread(lambda: list(itertools.islice(found, MAX_PROBLEM_COUNT)))
        if header.round_number != round_number:
            problems.append(f"the coordinator returned the record of round {header.round_number}")
        is_model_checked = False
        try:
            await self._check_batches(record, previous)
            if checks_model and not problems:
                await self._check_model(record)
                is_model_checked = True
        except HearthlineError as error:
            if isinstance(error, RefusedError) and error.code.is_retryable:
                raise
            problems.append(str(error))
        return RoundVerdict(
            round_number, header.accepted_count, header.model.digest, is_model_checked, problems
        )

    async def _fetch_previous_record(self, round_number: int) -> RoundRecord | None:
        number = await self._connection.find_previous_round(round_number)
        if self._previous is not None and self._previous.header.round_number == number:
            return self._previous
        return await self._coordinator.get_record(number) if number else None

    async def _check_batches(self, record: RoundRecord, previous: RoundRecord | None) -> None:
        """Raise unless each held-out batch is fresh and under its segment's Merkle root."""
        round_number = record.header.round_number
        earlier_positions = previous.body.batches.values() if previous else ()
        for purpose, position in record.body.batches.items():
            user = (round_number, purpose)
            if self._batch_users.setdefault(position, user) != user or any(
                position <= earlier for earlier in earlier_positions
            ):
                raise HearthlineError(f"the {purpose} batch {position} is not fresh")
            batch = await self._coordinator.get_batch(round_number, purpose)
            if (batch.segment_index, batch.batch_index) != position:
                raise HearthlineError(f"the disclosed {purpose} batch is not batch {position}")
            decode_held_out_batch(self._genesis.model, record.body.opening.data, batch)

    async def _check_model(self, record: RoundRecord) -> None:
        """Raise unless the accepted updates give the bytes of the published model and velocity."""
        spec, header, opening = self._genesis.model, record.header, record.body.opening
        published = await self._fetch_blob(header.model, "the published model")
        accepted = [update for update in record.body.updates if update.weight]
        if not accepted:
            return
        start = await self._fetch_blob(opening.model, "the opening's model")
        velocity = None
        if opening.velocity is not None:
            data = await self._fetch_blob(opening.velocity, "the opening's velocity")
            velocity = decode_velocity(spec, data)
        total = await self._sum_updates(accepted)
        mean = compute_mean(total, sum(update.weight for update in accepted))
        direction, velocity = apply_momentum(mean, velocity, opening.parameters.momentum)
        adapter = apply_step(spec, decode_model(spec, start), direction, header.step)
        _check_bytes("model", published, encode_model(spec, adapter))
        if header.velocity is not None:
            published = await self._fetch_blob(header.velocity, "the published velocity")
            _check_bytes("velocity", published, encode_velocity(spec, velocity))

    async def _sum_updates(self, accepted: Sequence[UpdateResult]) -> NDArray[np.int64]:
        """Stream `accepted` into their weighted sum, in memory independent of their number."""
        value_count = self._genesis.model.value_count
        total, remaining = np.zeros(value_count, np.int64), iter(accepted)
        group_length = 1 + _GROUP_SIZE // (2 * value_count)

        async def add_groups() -> None:
            while group := list(itertools.islice(remaining, group_length)):
                terms = [(await self._fetch_values(update), update.weight) for update in group]
                subtotal = await asyncio.to_thread(compute_weighted_sum, value_count, terms)
                np.add(total, subtotal, out=total)
                del terms, subtotal

        try:
            async with asyncio.TaskGroup() as tasks:
                for _ in range(_CONCURRENT_FETCH_COUNT):
                    tasks.create_task(add_groups())
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        return total

    async def _fetch_values(self, update: UpdateResult) -> NDArray[np.int16]:
        assert update.reveal is not None  # the record checks passed
        blob = BlobRef(update.reveal.digest, update.reveal.size)
        data = await self._fetch_blob(blob, f"the update of worker {update.commit.key}")
        return decode_update(self._genesis.model, update.commit.body.sequence_count, data)[0]

    async def _fetch_blob(self, blob: BlobRef, description: str) -> Buffer:
        try:
            return await self._connection.storage.fetch_blob(blob)
        except RefusedError as error:
            if error.code is not ErrorCode.NOT_FOUND:
                raise
            raise HearthlineError(
                f"no storage node has {description}; a round past retention_rounds can be "
                "checked with --records-only"
            ) from error


def _check_bytes(name: str, published: Buffer, expected: bytes) -> None:
    if expected != published:
        raise HearthlineError(
            f"the published {name} is {compute_digest(published)}, "
            f"but the accepted updates give {compute_digest(expected)}"
        )


async def verify_rounds(
    urls: Sequence[str], first_round: int = 1, last_round: int | None = None
) -> list[RoundVerdict]:
    """Verify the pool at `urls` from `first_round` to `last_round` (default: the latest)."""
    async with connect_pool(urls) as connection:
        last_round = last_round or await connection.find_latest_round()
        verdicts = RoundVerifier(*connection).verify_range(first_round, last_round)
        return [verdict async for verdict in verdicts]
