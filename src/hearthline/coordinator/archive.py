"""Final rounds: the latest one from memory, earlier ones from the database."""

import asyncio
from collections import defaultdict
from collections.abc import Sequence
from sqlite3 import Connection

import msgspec
from msgspec import Raw

from hearthline.coordinator import round_tables
from hearthline.coordinator.concurrency import TaskCache, WeightedSemaphore
from hearthline.coordinator.database import Database
from hearthline.coordinator.round_tables import (
    ArchivedRound,
    IndexedResult,
    ResultKind,
    RoundMetadata,
)
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.ledger.transfers import Transfer
from hearthline.protocol.records import RoundRecord

_CACHED_METADATA_COUNT = 128  # auditors read the openings of many earlier rounds
RESULTS_PER_ITERATION = 1000  # of the event loop; encoding and sending them takes about 10 ms


class _LatestRound:
    """The record that every participant asks for, indexed by key."""

    def __init__(self, record: RoundRecord, final_round: ArchivedRound) -> None:
        body = record.body
        self.number = final_round.round_number
        self.metadata = RoundMetadata(
            Raw(final_round.header),
            msgspec.json.decode(final_round.encode_metadata(), type=dict[str, Raw]),
            final_round.unhashed_fields,
        )
        self.results = {kind: final_round.body[kind] for kind in ("updates", "validators")}
        self.indexes = {
            "updates": {result.commit.key: index for index, result in enumerate(body.updates)},
            "validators": {result.key: index for index, result in enumerate(body.validators)},
        }
        self.transfers: dict[PublicKey, list[Transfer]] = defaultdict(list)
        for transfer in body.transfers:
            self.transfers[transfer.key].append(transfer)


class Archive:
    """Makes a round readable as soon as it is final, before the database has written it."""

    def __init__(self, database: Database) -> None:
        self._database = database
        self._latest: _LatestRound | None = None
        self._metadata_cache = TaskCache[RoundMetadata](_CACHED_METADATA_COUNT)
        self._result_slots = WeightedSemaphore(RESULTS_PER_ITERATION)

    def add_round(self, record: RoundRecord) -> None:
        """Store the record of a final round."""
        final_round = ArchivedRound.from_record(record)
        self._latest = _LatestRound(record, final_round)
        self._database.add_ledger_change(final_round)

    def release_round(self) -> None:
        """Free the latest round's memory. The database then serves that round."""
        self._latest = None

    async def get_metadata(self, round_number: int) -> RoundMetadata:
        """Return the small parts of a round that is over."""
        if self._latest is not None and self._latest.number == round_number:
            return self._latest.metadata
        return await self._metadata_cache.get_value(
            round_number, lambda: self._read_metadata(round_number)
        )

    async def find_result(
        self, round_number: int, kind: ResultKind, key: PublicKey
    ) -> IndexedResult | None:
        """Return the encoded result of `key` in a round that is over, if it took part."""
        if (latest := self._latest) is None or latest.number != round_number:
            return await self._database.run_query(round_tables.read_result, round_number, kind, key)
        if (index := latest.indexes[kind].get(key)) is None:
            return None
        return IndexedResult(index, Raw(msgspec.json.encode(latest.results[kind][index])))

    async def list_worker_results(
        self, round_number: int, keys: Sequence[PublicKey]
    ) -> list[dict[str, object]]:
        """Return the fields of the `WorkerResult` of each of `keys` in a round that is over.

        Calls return in order over several loop iterations, so replies and keepalives are sent
        between them. After a stall, homes would repeat their calls on another coordinator.
        """
        if (latest := self._latest) is None or latest.number != round_number:
            return await self._database.run_query(_read_worker_results, round_number, keys)
        async with self._result_slots.hold_weight(len(keys)):
            await asyncio.sleep(0)
        results, indexes = latest.results["updates"], latest.indexes["updates"]
        return [
            {
                "result": results[indexes[key]] if key in indexes else None,
                "transfers": latest.transfers.get(key, ()),
            }
            for key in keys
        ]

    async def _read_metadata(self, round_number: int) -> RoundMetadata:
        metadata = await self._database.run_query(round_tables.read_metadata, round_number)
        if metadata is None:
            raise RefusedError(ErrorCode.NOT_FOUND, f"round {round_number} was lost in a restore")
        return metadata


def _read_worker_results(
    connection: Connection, round_number: int, keys: Sequence[PublicKey]
) -> list[dict[str, object]]:
    rows = (round_tables.read_result(connection, round_number, "updates", key) for key in keys)
    return [
        {
            "result": None if row is None else row.result,
            "transfers": round_tables.read_transfers(connection, round_number, key),
        }
        for key, row in zip(keys, rows, strict=True)
    ]
