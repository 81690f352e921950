"""Converts a worker's statement of a final round to an event of the history."""

from msgspec.structs import replace

from hearthline.bench.events import ResultRead
from hearthline.bench.history import shorten_digest
from hearthline.protocol.records import WorkerStatement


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
        released=sum(transfer.released for transfer in statement.transfers),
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
        deferred_reward=result.deferred_reward,
        deferral_reason=result.deferral_reason,
        no_weight_reason=result.no_weight_reason,
        is_vetted=result.standing.is_vetted,
        is_screened=result.is_screened,
    )
