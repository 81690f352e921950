"""Reads the results, updates and models of final rounds."""

import numpy as np
from numpy.typing import NDArray

from hearthline.bench.events import ResultRead
from hearthline.bench.history import shorten_digest
from hearthline.client.accounts import fetch_optional
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.models import ModelFollower
from hearthline.client.retries import retry_request
from hearthline.client.storage import StorageClient
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.messages import Reveal, compute_commitment
from hearthline.protocol.records import RoundOpening, UpdateResult


async def fetch_result(
    client: CoordinatorClient, round_number: int, key: PublicKey
) -> UpdateResult | None:
    """Return the result of `key` in a final round, or None if the round has none."""
    return await fetch_optional(client.get_update_result(round_number, key))


async def fetch_adapter(
    models: ModelFollower, model: BlobRef, step: int = 0
) -> NDArray[np.float32]:
    """Call `ModelFollower.fetch_adapter` until storage is available."""
    return await retry_request(lambda: models.fetch_adapter(model, step))


async def fetch_update(storage: StorageClient, reveal: Reveal) -> Buffer:
    """Download the update that `reveal` names."""
    return await retry_request(lambda: storage.fetch_blob(BlobRef(reveal.digest, reveal.size)))


def summarize_result(
    pool_id: Digest, opening: RoundOpening, worker_index: int, result: UpdateResult | None
) -> ResultRead:
    """Return the history's form of `result`."""
    if result is None:
        return ResultRead(opening.round_number, worker_index)
    commit, reveal = result.commit, result.reveal
    opened = reveal and compute_commitment(pool_id, opening.model.digest, commit.key, reveal)
    return ResultRead(
        opening.round_number,
        worker_index,
        commitment=shorten_digest(commit.body.commitment),
        digest=shorten_digest(reveal.digest) if reveal else None,
        is_reveal_matching=opened == commit.body.commitment,
        scorer_count=len(set(result.scorers)),
        zero_reason=result.zero_reason,
        weight=result.weight,
        reward=result.reward,
    )
