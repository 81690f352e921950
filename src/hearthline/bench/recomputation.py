"""Checks that run after the last round: `verify`, and recomputed measurements."""

import asyncio
import time

import numpy as np

from hearthline.bench.convergence import is_expired
from hearthline.bench.events import Recomputation, ValidatorOutcome, Verification
from hearthline.bench.history import Recorder
from hearthline.bench.plan import MachineContext
from hearthline.bench.watcher import PoolWatcher, watch_pool
from hearthline.client.assets import AssetCache
from hearthline.client.concurrency import run_concurrently
from hearthline.model.network import Network
from hearthline.model.scorer import ScoringRequest, UpdateScorer, compute_batch_gradient
from hearthline.operations.verify import RoundVerifier
from hearthline.pool.held_out import decode_held_out_batch
from hearthline.protocol.arithmetic.merge import compute_mean
from hearthline.protocol.arithmetic.preview_codec import derive_measured_file
from hearthline.protocol.arithmetic.previews import choose_preview_format
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.messages import Commit, Reveal
from hearthline.protocol.records import RoundBody
from hearthline.protocol.scoring.measurements import Measurement
from hearthline.protocol.shards import Shard, derive_shard_seed

_CONCURRENT_FETCH_COUNT = 16
_MAX_PROBLEM_COUNT = 20  # per event, which bounds the size of the output


async def run_verifier(context: MachineContext, round_number: int) -> None:
    """Record the round's validator statements, and whether its record can be reproduced."""
    recorder = Recorder(context)
    keys = context.plan.derive_validator_keys(round_number)
    async with watch_pool(context) as watcher:
        record = await watcher.coordinator.get_record(round_number)
        for result in record.body.validators:
            statement = (result.suspension_reason, result.slashed, result.reward)
            recorder.record_event(
                ValidatorOutcome(round_number, keys.index(result.key), *statement)
            )
        parameters, rounds = context.pool.config.parameters, context.plan.scenario.rounds
        has_updates = not is_expired(parameters, round_number, rounds)
        verification, recomputation = await asyncio.gather(
            _verify_round(watcher, round_number, has_updates),
            _recompute_measurements(context, watcher, record.body, has_updates),
        )
        recorder.record_event(verification)
        recorder.record_event(recomputation)


async def _verify_round(watcher: PoolWatcher, round_number: int, has_updates: bool) -> Verification:
    verifier = RoundVerifier(watcher.pool, watcher.coordinator, watcher.storage)
    start_s = time.monotonic()
    results = verifier.verify_range(round_number, round_number, checks_model=has_updates)
    problems = [item async for result in results for item in result.problems][:_MAX_PROBLEM_COUNT]
    return Verification(round_number, problems, round(time.monotonic() - start_s, 1))


async def _recompute_measurements(
    context: MachineContext, watcher: PoolWatcher, body: RoundBody, has_updates: bool
) -> Recomputation:
    """Download `audit_fraction` of the updates, measure them, and compare with the record."""
    round_number, rules = body.opening.round_number, body.challenge.rules
    rng = context.plan.create_rng("recomputation", round_number)
    sample = [
        (result.commit, result.reveal, result.measurement, result.is_screened)
        for result in body.updates
        if has_updates and result.reveal and result.measurement
        if rng.random() < context.plan.scenario.audit_fraction
    ]
    if not sample:
        return Recomputation(round_number, 0, 0.0, [])
    scorer = await _build_scorer(context, watcher, body)
    # These two are exact for one pooled gradient, but the recomputed one may round differently.
    gain_tolerance = rules.row_tolerance.error
    tolerances = rules.tolerance._replace(gain=gain_tolerance, excess=gain_tolerance)
    update_count, max_ratio, errors = 0, 0.0, []
    spec, scorer_lock = context.pool.genesis.model, asyncio.Lock()

    async def compare_update(update: tuple[Signed[Commit], Reveal, Measurement, bool]) -> None:
        nonlocal update_count, max_ratio
        commit, reveal, recorded, is_screened = update
        try:
            data = await watcher.storage.fetch_final_update(reveal)
        except RefusedError as error:
            errors.append(f"the update of {commit.key} cannot be fetched: {error}")
            return
        seed = derive_shard_seed(body.seed, commit.key)
        shard = Shard(commit.key, seed, commit.body.sequence_count)
        async with scorer_lock:
            preview_format = choose_preview_format(
                body.opening.parameters, spec.value_count, is_screened=is_screened
            )
            inputs = (body.challenge.seed, preview_format, spec, shard.sequence_count, data)
            array = np.frombuffer(await asyncio.to_thread(derive_measured_file, *inputs), np.uint8)
            request = ScoringRequest(shard, array, None, is_screened, preview_format)
            ((measurement, _),) = await asyncio.to_thread(scorer.score_updates, [request])
        update_count += 1
        rows = (Measurement._fields, recorded, measurement, tolerances)
        for field, value, expected, tolerance in zip(*rows, strict=True):
            max_ratio = max(max_ratio, abs(value - expected) / max(1, tolerance))
            if abs(value - expected) > tolerance:
                errors.append(
                    f"{field} of {commit.key} is recorded as {value}, "
                    f"expected {expected} with tolerance {tolerance}"
                )

    await run_concurrently(compare_update, sample, _CONCURRENT_FETCH_COUNT)
    return Recomputation(
        round_number, update_count, round(max_ratio, 4), errors[:_MAX_PROBLEM_COUNT]
    )


async def _build_scorer(
    context: MachineContext, watcher: PoolWatcher, body: RoundBody
) -> UpdateScorer:
    """Recompute the pooled gradient from the disclosed batches, so that a false one shows."""
    opening, spec = body.opening, context.pool.genesis.model
    assets = AssetCache(watcher.storage, context.pool.first_job, context.cache_directory)
    base_directory = await assets.fetch_base_directory()
    adapter = await assets.fetch_adapter(opening.model)
    batches = [
        await watcher.coordinator.get_batch(opening.round_number, "score", index)
        for index in range(len(body.score_batches))
    ]

    def create_scorer() -> UpdateScorer:
        network, total = Network(spec, base_directory), np.zeros(spec.value_count, np.int32)
        tokens = [decode_held_out_batch(spec, opening.data, batch) for batch in batches]
        for batch_tokens in tokens:
            total += compute_batch_gradient(network, adapter, batch_tokens, body.challenge.rules)
        gradient = compute_mean(total, len(tokens))
        return UpdateScorer(network, adapter, body.challenge, tokens[0], gradient)

    return await asyncio.to_thread(create_scorer)
