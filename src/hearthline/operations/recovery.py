"""The operator's ways out of a round that cannot finish: rebuild its inputs, or abandon it."""

import asyncio
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from hearthline.client.storage import StorageClient
from hearthline.operations.administration import set_paused
from hearthline.operations.backup import STORE_PATTERN
from hearthline.operations.connection import PoolClients
from hearthline.operations.recomputation import MissingBlobError, get_outputs, recompute_outputs
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import check_stored_file
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.entries import MAX_REASON_LENGTH, AbandonRound
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import RoundHeader, Status


class Abandonment(msgspec.Struct, frozen=True):
    """An abandoned round, and the validators that may have blocked it."""

    header: RoundHeader
    silent_validators: list[PublicKey]
    suspended_validators: list[PublicKey]


class RebuiltBlob(msgspec.Struct, frozen=True):
    """The model or velocity of round `round_number`, which is on a write quorum again."""

    round_number: int
    name: str
    digest: Digest


async def abandon_round(connection: PoolClients, round_number: int) -> Abandonment:
    """End the overdue round `round_number` without pay, and pause the pool."""
    coordinator = connection.coordinator
    status = await coordinator.get_status()
    reason = f"waiting for {status.waiting_for or f'the {status.phase} deadline'}"
    await connection.append_entry(AbandonRound(round_number, reason[:MAX_REASON_LENGTH]))
    record = await coordinator.get_record(round_number)
    results = record.body.validators if record.body.step_batch else []  # if it was scored
    return Abandonment(
        record.header,
        [result.key for result in results if not (result.token_count or result.suspension_reason)],
        [result.key for result in results if result.suspension_reason],
    )


async def resume_rounds(connection: PoolClients, pool: PoolDirectory) -> Status:
    """Open rounds again, once storage has the files that a restore has put into `pool`."""
    await upload_missing_files(connection, pool)
    return await set_paused(connection, False)


async def upload_missing_files(connection: PoolClients, pool: PoolDirectory) -> list[Digest]:
    """Upload each file in public/ that storage lacks, if the log names it. Return their digests.

    Any other file may be of an addition that was cancelled, or whose text is not public yet.
    """
    paths = [
        path
        for path in sorted(pool.public_directory.glob(STORE_PATTERN))
        if not await _is_stored(connection.storage, BlobRef(path.name, path.stat().st_size))
    ]
    digests = await _list_recorded_digests(connection) if paths else set()
    paths = [path for path in paths if path.name in digests]
    for path in paths:
        await asyncio.to_thread(check_stored_file, path)
        await connection.storage.upload_public_file(path)
    return [path.name for path in paths]


async def _is_stored(storage: StorageClient, blob: BlobRef) -> bool:
    with suppress(RefusedError):  # also when the only holders are down, since they may never return
        await storage.fetch_items(blob, 0, 1, range(min(1, blob.size)))
        return True
    return False


async def _list_recorded_digests(connection: PoolClients) -> set[Digest]:
    coordinator = connection.coordinator
    blobs: list[BlobRef] = []
    for job in await coordinator.list_job_progress():
        blobs += (await coordinator.get_job(job.number)).model_blobs
        blobs += (blob for item in job.data if not item.is_withdrawn for blob in item.public_blobs)
    for header in await coordinator.get_headers(1, (await coordinator.get_status()).round_number):
        blobs += get_outputs(header).values()
    return {blob.digest for blob in blobs}


async def rebuild_outputs(
    connection: PoolClients, round_number: int | None = None
) -> list[RebuiltBlob]:
    """Recompute and store the lost outputs of a final round (default: the latest).

    Its inputs are the outputs of the round before, which are rebuilt first if they are lost too.
    """
    lost_names: dict[int, list[str]] = {}
    names: list[str] = []
    number = round_number or await connection.find_latest_round()
    job_number = number and (await connection.coordinator.get_header(number)).job_number
    while number:
        header = await connection.coordinator.get_header(number)
        if header.job_number != job_number:  # a job starts from its initial model
            break
        if not (names := await _list_lost_outputs(connection.storage, header)):
            break
        if header.step:  # any other round repeats the model of the round before
            lost_names[number] = names
        number = await connection.find_previous_round(number)
    if names and not lost_names:
        raise HearthlineError(
            "the initial model is lost; copy it from a backup into the pool's public/ directory, "
            "and repeat this command"
        )
    rebuilt = []
    for number, names in reversed(lost_names.items()):
        rebuilt += await _rebuild_round(connection, number, names)
    return rebuilt


async def _list_lost_outputs(storage: StorageClient, header: RoundHeader) -> list[str]:
    names = []
    for name, blob in get_outputs(header).items():
        try:
            await storage.fetch_blob(blob)
        except RefusedError:  # also when the only holders are down, since they may never return
            names.append(name)
    return names


async def _rebuild_round(
    connection: PoolClients, round_number: int, names: list[str]
) -> list[RebuiltBlob]:
    record = await connection.coordinator.get_record(round_number)
    job = await connection.fetch_round_job(round_number)
    try:
        outputs = await recompute_outputs(connection.storage, job.model, record)
    except MissingBlobError as error:
        raise HearthlineError(
            f"cannot rebuild the {' and '.join(names)} of round {round_number}: {error}; "
            "copy a backup's public/ into the pool's and repeat this command, or reset a lost "
            "velocity with `hearthline pool abandon-round`"
        ) from error
    rebuilt = []
    with TemporaryDirectory() as directory:
        for name in names:
            path = Path(directory, name)
            path.write_bytes(outputs[name])
            blob = await connection.storage.restore_blob(path, round_number)
            rebuilt.append(RebuiltBlob(round_number, name, blob.digest))
    return rebuilt
