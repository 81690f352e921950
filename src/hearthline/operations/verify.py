"""Recomputes final rounds from their public records and stored updates."""

import asyncio
import itertools
from collections.abc import AsyncIterator, Sequence

import msgspec

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.storage import StorageClient
from hearthline.operations.connection import Connection, connect_pool
from hearthline.operations.recomputation import (
    MissingBlobError,
    fetch_recorded_blob,
    get_outputs,
    recompute_outputs,
)
from hearthline.operations.record_checks import find_record_problems
from hearthline.pool.held_out import decode_held_out_batch
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.records import PoolInfo, RoundRecord

MAX_PROBLEM_COUNT = 20  # per round


class RoundVerdict(msgspec.Struct, frozen=True):
    """The result of verifying one round. Without `problems`, every check passed."""

    round_number: int
    accepted_count: int
    model_digest: Digest
    is_model_checked: bool
    problems: list[str]
    abandon_reason: str | None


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
        except MissingBlobError as error:
            problems.append(
                f"{error}; a round past retention_rounds can be checked with --records-only"
            )
        except HearthlineError as error:
            if isinstance(error, RefusedError) and error.code.is_retryable:
                raise
            problems.append(str(error))
        return RoundVerdict(
            round_number,
            header.accepted_count,
            header.model.digest,
            is_model_checked,
            problems,
            header.abandon_reason,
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
        storage = self._connection.storage
        for name, blob in get_outputs(record.header).items():
            await fetch_recorded_blob(storage, blob, f"the published {name}")
        if record.header.accepted_count:
            await recompute_outputs(storage, self._genesis.model, record)


async def verify_rounds(
    urls: Sequence[str], first_round: int = 1, last_round: int | None = None
) -> list[RoundVerdict]:
    """Verify the pool at `urls` from `first_round` to `last_round` (default: the latest)."""
    async with connect_pool(urls) as connection:
        last_round = last_round or await connection.find_latest_round()
        verdicts = RoundVerifier(*connection).verify_range(first_round, last_round)
        return [verdict async for verdict in verdicts]
