"""Reads the results and updates of final rounds."""

from msgspec.structs import replace

from hearthline.bench.events import ResultRead
from hearthline.bench.history import shorten_digest
from hearthline.client.accounts import fetch_optional
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.storage import StorageClient
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.messages import Reveal
from hearthline.protocol.records import UpdateResult, WorkerStatement


async def fetch_result(
    client: CoordinatorClient, round_number: int, key: PublicKey
) -> UpdateResult | None:
    """Return the result of `key` in a final round, or None if the round has none."""
    return await fetch_optional(client.get_update_result(round_number, key))


async def fetch_update(storage: StorageClient, reveal: Reveal) -> Buffer:
    """Download the update that `reveal` names."""
    return await storage.fetch_final_update(reveal)


def summarize_statement(
    round_number: int, worker_index: int, statement: WorkerStatement
) -> ResultRead:
    """Return the history's form of `statement`."""
    read = ResultRead(
        round_number,
        worker_index,
        vested=sum(transfer.vested for transfer in statement.transfers),
        forfeited=sum(transfer.forfeited for transfer in statement.transfers),
        refunded=sum(transfer.refunded for transfer in statement.transfers),
    )
    if (result := statement.result) is None:
        return read
    return replace(
        read,
        commitment=shorten_digest(result.commit.body.commitment),
        digest=shorten_digest(result.reveal.digest) if result.reveal else None,
        zero_reason=result.zero_reason,
        weight=result.weight,
        reward=result.reward,
    )
