"""Exchanges facts between the operator's directory and a running pool, for a later restore."""

import asyncio
from contextlib import suppress

from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.private_files import archive_revisions
from hearthline.operations.connection import PoolClients, create_archive_writer
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.log_archive import ObjectName, get_log_version
from hearthline.pool.operator_record import (
    OperatorRecord,
    RecordedRound,
    extend_operator_record,
    read_operator_record,
    select_ended_stakes,
)
from hearthline.timing import ABANDON_TIMEOUT_S


async def record_observations(connection: PoolClients, pool: PoolDirectory) -> OperatorRecord:
    """Record the last round, the ended stakes and the archive's version, and archive new keys.

    Nodes that do not answer fail no command. The record then stays as it is.
    """
    record = read_operator_record([pool.path])
    log_version, ended_stakes, final_round = "", {}, RecordedRound()
    with suppress(*REQUEST_ERRORS):
        async with asyncio.timeout(ABANDON_TIMEOUT_S):
            if await has_other_round(connection, record.final_round):
                return record
            if number := await connection.find_latest_round():
                header = await connection.coordinator.get_header(number)
                final_round = RecordedRound(number, header.body_digest)
            ended_stakes = select_ended_stakes(await connection.coordinator.get_stakes())
            if not pool.config.disable_log_archive:
                writer = await create_archive_writer(connection, pool)
                log_version = get_log_version(
                    {
                        slot: version
                        for slot, version in writer.list_latest_versions().items()
                        if writer.count_copies(ObjectName(slot, version)) >= writer.write_quorum
                    }
                )
                await archive_revisions(writer, pool.path, writer.write_quorum)
    addition = OperatorRecord(log_version, {}, ended_stakes, final_round)
    return extend_operator_record(pool.path, addition)


async def has_other_round(connection: PoolClients, recorded: RecordedRound) -> bool:
    """Return whether the pool has issued the `recorded` round a second time."""
    return any(
        header.round_number == recorded.number and header.body_digest != recorded.body_digest
        for header in await connection.coordinator.get_headers(recorded.number, 1)
    )
