"""Checks that run after the last round: `verify`, and recomputed measurements."""

import asyncio
from collections.abc import Sequence

from hearthline.bench.events import Recomputation, ValidatorOutcome, Verification
from hearthline.bench.history import Recorder
from hearthline.bench.plan import MachineContext
from hearthline.bench.results import fetch_update
from hearthline.bench.watcher import PoolWatcher, watch_pool
from hearthline.client.models import ModelFollower
from hearthline.model.network import Network
from hearthline.model.scorer import RoundScorer
from hearthline.operations.verify import RoundVerifier
from hearthline.pool.held_out import decode_held_out_batch
from hearthline.pool.training_set import TrainingSet
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import UpdateResult
from hearthline.protocol.scoring.measurements import Measurement

_MAX_PROBLEM_COUNT = 20  # per event, which bounds the size of the output


async def run_verifier(context: MachineContext, round_number: int) -> None:
    """Record the round's validator statements, and whether its record reproduces its model."""
    recorder = Recorder(context)
    keys = context.plan.derive_validator_keys(round_number)
    async with watch_pool(context) as watcher:
        record = await watcher.coordinator.get_record(round_number)
        for result in record.body.validators:
            statement = (result.conviction, result.slashed, result.reward)
            recorder.record_event(
                ValidatorOutcome(round_number, keys.index(result.key), *statement)
            )
        pool = await watcher.coordinator.get_pool()
        verifier = RoundVerifier(pool, watcher.coordinator, watcher.storage)
        verification = await verifier.verify_round(round_number)
        problems = verification.problems[:_MAX_PROBLEM_COUNT]
        recorder.record_event(Verification(round_number, problems, record.diagnostics.timeline_ms))


async def recompute_measurements(
    watcher: PoolWatcher,
    spec: ModelSpec,
    network: Network,
    training_set: TrainingSet,
    round_number: int,
    results: Sequence[UpdateResult],
) -> Recomputation:
    """Download the updates of `results`, measure them, and compare with the record."""
    if not any(result.measurement for result in results):
        return Recomputation(round_number, 0, 0.0, [])
    opening = await watcher.coordinator.get_opening(round_number)
    challenge = await watcher.coordinator.get_challenge(round_number)
    batch = await watcher.coordinator.get_batch(round_number, "score")
    adapter = await ModelFollower(watcher.storage, spec).fetch_adapter(opening.model)
    tokens = decode_held_out_batch(spec, opening.data, batch)
    scorer = await asyncio.to_thread(
        RoundScorer, network, adapter, tokens, challenge, opening.shard_seed, training_set
    )
    update_count, max_ratio, errors = 0, 0.0, []
    for result in results:
        if result.reveal is None or result.measurement is None:
            continue
        try:
            data = await fetch_update(watcher.storage, result.reveal)
        except RefusedError as error:
            errors.append(f"the update of {result.commit.key} cannot be fetched: {error}")
            continue
        commit = result.commit.body
        update = (result.commit.key, commit.sequence_count, commit.shard_nonce, data)
        (measurement,) = await asyncio.to_thread(scorer.measure_updates, [update])
        update_count += 1
        rows = (Measurement._fields, result.measurement, measurement, challenge.rules.tolerance)
        for field, recorded, expected, tolerance in zip(*rows, strict=True):
            max_ratio = max(max_ratio, abs(recorded - expected) / max(1, tolerance))
            if abs(recorded - expected) > tolerance:
                errors.append(
                    f"{field} of {result.commit.key} is recorded as {recorded}, "
                    f"expected {expected} with tolerance {tolerance}"
                )
    return Recomputation(
        round_number, update_count, round(max_ratio, 4), errors[:_MAX_PROBLEM_COUNT]
    )
