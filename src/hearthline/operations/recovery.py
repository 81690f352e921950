"""The operator's ways out of a round that cannot finish: rebuild its inputs, or abandon it."""

from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from hearthline.client.storage import StorageClient
from hearthline.operations.connection import PoolClients
from hearthline.operations.recomputation import MissingBlobError, get_outputs, recompute_outputs
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.entries import MAX_REASON_LENGTH, AbandonRound
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.records import RoundHeader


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


async def rebuild_outputs(
    connection: PoolClients, round_number: int | None = None
) -> list[RebuiltBlob]:
    """Recompute and store the lost outputs of a final round (default: the latest).

    Its inputs are the outputs of the round before, which are rebuilt first if they are lost too.
    """
    lost_names: dict[int, list[str]] = {}
    names: list[str] = []
    number = round_number or await connection.find_latest_round()
    while number:
        header = await connection.coordinator.get_header(number)
        if not (names := await _list_lost_outputs(connection.storage, header)):
            break
        if header.step:  # any other round repeats the model of the round before
            lost_names[number] = names
        number = await connection.find_previous_round(number)
    if names and not lost_names:
        raise HearthlineError(
            "the initial model is lost; copy the pool's public/ directory to a storage node "
            "and restart it"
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
            "`hearthline pool abandon-round` resets a lost velocity, and a backup has a model"
        ) from error
    rebuilt = []
    with TemporaryDirectory() as directory:
        for name in names:
            path = Path(directory, name)
            path.write_bytes(outputs[name])
            blob = await connection.storage.restore_blob(path, round_number)
            rebuilt.append(RebuiltBlob(round_number, name, blob.digest))
    return rebuilt
