"""Recomputes a round's model and velocity from its record and the stored blobs."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from hearthline.client.concurrency import run_concurrently
from hearthline.client.storage import StorageClient
from hearthline.compat.v1.records import decode_v1_update
from hearthline.protocol.arithmetic.merge import (
    apply_momentum,
    apply_step,
    compute_mean,
)
from hearthline.protocol.arithmetic.merge_kernels import compute_weighted_sum
from hearthline.protocol.arithmetic.preview_codec import derive_measured_file, encode_preview
from hearthline.protocol.arithmetic.previews import (
    CHUNK_LENGTH,
    PreviewFormat,
    choose_preview_format,
)
from hearthline.protocol.arithmetic.sketch import compute_sketch
from hearthline.protocol.arithmetic.tensors import (
    Buffer,
    decode_model,
    decode_update,
    decode_velocity,
    encode_mean,
    encode_model,
    encode_velocity,
    is_packed_update,
)
from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import Digest, compute_digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.messages import Reveal
from hearthline.protocol.records import RoundBody, RoundHeader, RoundRecord, UpdateResult
from hearthline.protocol.shards import Shard, derive_shard_seed

_MAX_CONCURRENT_FETCHES = 64
_MAX_FETCHED_SIZE = 2**28  # bytes in flight, which fill 10 Gbit/s at a round trip of 200 ms
_GROUP_SIZE = 2**25  # bytes of updates that are added to the sum at once


class MissingBlobError(HearthlineError):
    """Every storage node answered that it does not have a blob."""


def get_outputs(header: RoundHeader) -> dict[str, BlobRef]:
    """Return the blobs that a round published, by name."""
    return {"model": header.model} | ({"velocity": header.velocity} if header.velocity else {})


async def fetch_recorded_blob(
    storage: StorageClient, blob: BlobRef | Reveal, description: str
) -> Buffer:
    """Return the bytes of `blob`, which `description` names in an error."""
    try:
        if isinstance(blob, Reveal):
            return await storage.fetch_final_update(blob)
        return await storage.fetch_blob(blob)
    except RefusedError as error:
        if error.code is not ErrorCode.NOT_FOUND:
            raise
        raise MissingBlobError(f"no storage node has {description}") from error


async def recompute_outputs(
    storage: StorageClient, spec: ModelSpec, record: RoundRecord
) -> dict[str, bytes]:
    """Return the bytes of `get_outputs` of a round that accepted updates, or raise a mismatch."""
    opening = record.body.opening
    start = await fetch_recorded_blob(storage, opening.model, "the opening's model")
    velocity = None
    if opening.velocity is not None:
        data = await fetch_recorded_blob(storage, opening.velocity, "the opening's velocity")
        velocity = decode_velocity(spec, data)
    total = await _sum_updates(storage, spec, record.body)
    mean = compute_mean(total, sum(update.weight for update in record.body.updates))
    direction, velocity = apply_momentum(mean, velocity, opening.procedure.momentum)
    adapter = apply_step(spec, decode_model(spec, start), direction, record.header.step)
    outputs = {"model": encode_model(spec, adapter)}
    if record.header.velocity is not None:
        outputs["velocity"] = encode_velocity(spec, velocity)
    for name, blob in get_outputs(record.header).items():
        if (digest := compute_digest(outputs[name])) != blob.digest:
            raise HearthlineError(
                f"the published {name} is {blob.digest}, but the accepted updates give {digest}"
            )
    signed_digest = record.body.evidence.mean
    if opening.protocol_version > 1 and signed_digest != compute_digest(encode_mean(mean)):
        raise HearthlineError(f"the step votes are on {signed_digest}, not on the updates' mean")
    return outputs


async def check_audit_targets(
    storage: StorageClient, spec: ModelSpec, body: RoundBody, targets: Iterable[AuditTarget]
) -> int:
    """Raise unless `targets` describe updates of `body`. Return how many are no longer stored."""
    updates, missing_count = {update.commit.key: update for update in body.updates}, 0

    async def check_target(target: AuditTarget) -> None:
        nonlocal missing_count
        key, name = target.shard.worker, f"the audit of {target.shard.worker}"
        if (update := updates.get(key)) is None or update.reveal is None:
            raise HearthlineError(f"{name} has no update in round {target.round_number}")
        count = update.commit.body.sequence_count
        if target.shard != Shard(key, derive_shard_seed(body.seed, key), count):
            raise HearthlineError(f"{name} replays another shard than the committed one")
        try:
            data = await fetch_recorded_blob(storage, update.reveal, name)
        except MissingBlobError:
            missing_count += 1
            return
        values = await asyncio.to_thread(_get_values, spec, count, data)
        if target.sketch != await asyncio.to_thread(compute_sketch, body.challenge.seed, values):
            raise HearthlineError(f"{name} has another sketch than its update")

    await run_concurrently(check_target, targets, _compute_concurrency(spec))
    return missing_count


def _get_values(spec: ModelSpec, sequence_count: int, data: Buffer) -> NDArray[np.int16]:
    """Unlike `decode_update`, accept a plain file whose row count is not `sequence_count`."""
    if is_packed_update(data):
        return decode_update(spec, sequence_count, data)[0]
    return np.frombuffer(data, "<i2", spec.value_count, 8 + int.from_bytes(data[:8], "little"))


def _compute_concurrency(spec: ModelSpec) -> int:
    return min(_MAX_CONCURRENT_FETCHES, 1 + _MAX_FETCHED_SIZE // (2 * spec.value_count))


async def check_duplicates(
    storage: StorageClient,
    spec: ModelSpec,
    body: RoundBody,
    equal_pairs: Iterable[tuple[int, int]],
    distinct_indexes: Iterable[int],
) -> None:
    """Raise unless the updates of `equal_pairs` have equal values, and no two of the others do."""

    async def hash_values(index: int) -> Digest:
        reveal = body.updates[index].reveal
        assert reveal is not None  # `find_stored_problems` has checked the indexes
        data = await fetch_recorded_blob(storage, reveal, f"update {index}")
        count = body.updates[index].commit.body.sequence_count
        return compute_digest(_get_values(spec, count, data).tobytes())

    for index, equal_index in equal_pairs:
        if await hash_values(index) != await hash_values(equal_index):
            raise HearthlineError(f"update {index} is not a duplicate of update {equal_index}")
    groups = defaultdict(list)  # equal values have equal exact measurements
    for index in distinct_indexes:
        if measurement := body.updates[index].measurement:
            groups[measurement.norm, measurement.gain].append(index)
    for indexes in (group for group in groups.values() if len(group) > 1):
        if len({await hash_values(index) for index in indexes}) < len(indexes):
            raise HearthlineError(f"two of the paid updates {indexes} have equal values")


def _compute_preview_digest(
    spec: ModelSpec, body: RoundBody, update: UpdateResult, data: Buffer
) -> Digest:
    seed, count = body.challenge.seed, update.commit.body.sequence_count
    if body.opening.protocol_version < 5:  # every preview was rounded, and had whole chunks
        values, row_gains = decode_update(spec, count, data)
        values = np.pad(values, (0, -len(values) % CHUNK_LENGTH))
        return compute_digest(encode_preview(seed, PreviewFormat.ROUNDED, values, row_gains))
    parameters, is_screened = body.opening.parameters, update.is_screened
    preview_format = choose_preview_format(parameters, spec.value_count, is_screened=is_screened)
    return compute_digest(derive_measured_file(seed, preview_format, spec, count, data))


async def _sum_updates(
    storage: StorageClient, spec: ModelSpec, body: RoundBody
) -> NDArray[np.int64]:
    """Stream the accepted updates into their weighted sum, in constant memory."""
    total = np.zeros(spec.value_count, np.int64)
    group: list[tuple[NDArray[np.int16], int]] = []
    update_size = 2 * spec.value_count

    async def fetch_values(update: UpdateResult) -> NDArray[np.int16]:
        assert update.reveal is not None  # only a revealed update has a weight
        description = f"the update of worker {update.commit.key}"
        data = await fetch_recorded_blob(storage, update.reveal, description)
        if body.opening.protocol_version == 1:
            return decode_v1_update(spec.value_count, data)
        if update.preview_digest:
            digest = await asyncio.to_thread(_compute_preview_digest, spec, body, update, data)
            if digest != update.preview_digest:
                raise HearthlineError(f"the committee measured no preview of {description}")
        return decode_update(spec, update.commit.body.sequence_count, data)[0]

    async def add_group() -> None:
        terms, group[:] = list(group), []
        subtotal = await asyncio.to_thread(compute_weighted_sum, spec.value_count, terms)
        np.add(total, subtotal, out=total)

    async def add_update(update: UpdateResult) -> None:
        group.append((await fetch_values(update), update.weight))
        if len(group) * update_size >= _GROUP_SIZE:
            await add_group()

    concurrency = _compute_concurrency(spec)
    await run_concurrently(add_update, (item for item in body.updates if item.weight), concurrency)
    await add_group()
    return total
