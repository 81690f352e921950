"""Final rounds: the latest one from memory, earlier ones from the database."""

import msgspec
from msgspec import Raw

from hearthline.coordinator import queries
from hearthline.coordinator.concurrency import TaskCache
from hearthline.coordinator.database import Database
from hearthline.coordinator.queries import IndexedResult, ResultKind
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import RoundRecord

_CACHED_SUMMARY_COUNT = 16


class Archive:
    """Makes a round readable as soon as it is final, before the database has written it."""

    def __init__(self, database: Database) -> None:
        self._database = database
        self._latest: RoundRecord | None = None
        self._latest_indexes: dict[ResultKind, dict[PublicKey, int]] = {}
        self._summaries = TaskCache[RoundRecord](_CACHED_SUMMARY_COUNT)

    def add_round(self, record: RoundRecord) -> None:
        """Store the record of a final round."""
        self._latest = record
        body = record.body
        self._latest_indexes = {
            "updates": {result.commit.key: index for index, result in enumerate(body.updates)},
            "validators": {result.key: index for index, result in enumerate(body.validators)},
        }
        self._database.add_round(record)

    async def get_summary(self, round_number: int) -> RoundRecord:
        """Return the record of a round that is over; its updates and validators may be omitted."""
        if self._latest is not None and self._latest.header.round_number == round_number:
            return self._latest
        return await self._summaries.get_value(
            round_number, lambda: self._read_summary(round_number)
        )

    async def find_result(
        self, round_number: int, kind: ResultKind, key: PublicKey
    ) -> IndexedResult | None:
        """Return the encoded result of `key` in a round that is over, if it took part."""
        if self._latest is not None and self._latest.header.round_number == round_number:
            if (index := self._latest_indexes[kind].get(key)) is None:
                return None
            result = getattr(self._latest.body, kind)[index]
            return IndexedResult(index, Raw(msgspec.json.encode(result)))
        return await self._database.run_query(queries.read_result, round_number, kind, key)

    async def _read_summary(self, round_number: int) -> RoundRecord:
        summary = await self._database.run_query(queries.read_summary, round_number)
        if summary is None:
            raise RefusedError(ErrorCode.NOT_FOUND, f"round {round_number} was skipped")
        return summary
