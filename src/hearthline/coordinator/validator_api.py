"""Validators' heartbeats, and the evaluation loss of the latest model that they carry."""

import asyncio
import time
from collections.abc import Collection, Iterable
from contextlib import suppress
from statistics import median_low
from typing import TypeVar

import msgspec

from hearthline.client.wire import Accepted, Evaluation, ValidatorHeartbeat
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.heartbeats import ValidatorStates
from hearthline.protocol.crypto import Digest, PublicKey, Signed, hash_tagged, is_signature_valid
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.scoring.rules import compute_loss_tolerance
from hearthline.timing import LOG_TIMEOUT_S, SILENCE_TIMEOUT_S

T = TypeVar("T")

ENDPOINTS = EndpointTable()

EVALUATOR_COUNT = 15  # 15% colluders are a majority of them for one model in 1,600

_STATES_PATH = "/internal/v1/validator-states"
_READERS_PATH = "/internal/v1/feed-readers"


@ENDPOINTS.add_endpoint("POST", "/v1/validator-heartbeats", Accepted)
async def submit_heartbeat(
    coordinator: Coordinator, message: Signed[ValidatorHeartbeat]
) -> Accepted:
    """Say that a staked validator is starting or ready. It is not logged, and affects no pay."""
    machine = coordinator.replica.machine
    if message.key not in machine.pool.stakes:
        raise RefusedError(ErrorCode.UNAUTHORIZED, f"key {message.key} has no stake")
    if message.body.time_ms < machine.time_ms - 1000 * SILENCE_TIMEOUT_S:
        text = f"time_ms is {message.body.time_ms}, expected about {machine.time_ms}"
        raise RefusedError(ErrorCode.STALE_SEQUENCE_NUMBER, text)
    if not is_signature_valid(machine.pool_id, message):
        raise RefusedError(ErrorCode.BAD_SIGNATURE, f"the signature is not that of {message.key}")
    coordinator.heartbeats.add_heartbeat(message.key, message.body)
    return Accepted()


@ENDPOINTS.add_endpoint("GET", _STATES_PATH, ValidatorStates)
async def get_validator_states(coordinator: Coordinator) -> ValidatorStates:
    """Get what this coordinator knows about the validators."""
    return coordinator.heartbeats.build_states(coordinator.list_connected_validators())


async def fetch_validator_states(coordinator: Coordinator) -> ValidatorStates:
    """Return what all coordinators that answer know about the validators."""
    states = await get_validator_states(coordinator)
    for other in await _fetch_from_peers(coordinator, _STATES_PATH, ValidatorStates):
        states.merge_states(other)
    states.starting -= states.connected | states.ready
    return states


@ENDPOINTS.add_endpoint("GET", _READERS_PATH, list[PublicKey])
async def list_feed_readers(coordinator: Coordinator) -> list[PublicKey]:
    """List the validators that are reading their feeds from this coordinator."""
    return coordinator.list_feed_readers()


async def fetch_feed_readers(coordinator: Coordinator) -> set[PublicKey]:
    """Return the validators that are reading their feeds from any coordinator that answers."""
    key_lists = await _fetch_from_peers(coordinator, _READERS_PATH, list[str])
    return set(coordinator.list_feed_readers()).union(*key_lists)


async def _fetch_from_peers(coordinator: Coordinator, path: str, result_type: type[T]) -> list[T]:
    results: list[T] = []

    async def add_result(name: str) -> None:
        with suppress(RefusedError, msgspec.DecodeError):
            body = await coordinator.peers.send_request(name, path, LOG_TIMEOUT_S)
            results.append(msgspec.json.decode(body, type=result_type))

    await asyncio.gather(*map(add_result, coordinator.peers.urls))
    return results


@ENDPOINTS.add_endpoint("GET", "/v1/evaluation", Evaluation)
async def get_evaluation(coordinator: Coordinator) -> msgspec.Raw:
    """Get the loss of the latest model on the evaluation set, and who measures it."""
    replica = coordinator.replica
    await coordinator.reader.wait_for_barrier()
    while replica.has_unconfirmed_round:
        coordinator.reader.require_available()
        await replica.waiters.wait_for_topic("applied")
    return await fetch_evaluation(coordinator)


async def fetch_evaluation(coordinator: Coordinator) -> msgspec.Raw:
    """Return the encoded `Evaluation` of the replica's latest model."""
    machine = coordinator.replica.machine
    pool, spec = machine.pool, machine.list_jobs()[-1].model
    number, digest = pool.final_round_number, pool.model.digest

    async def encode_evaluation() -> msgspec.Raw:
        evaluators = select_evaluators(digest, pool.get_active_validators())
        losses = {
            key: item.loss
            for key, item in (await fetch_validator_states(coordinator)).losses
            if item.model_digest == digest and key in evaluators
        }
        tolerance = compute_loss_tolerance(pool.reference, spec.batch_token_count)
        loss = find_agreed_loss(losses.values(), len(evaluators), tolerance)
        return msgspec.Raw(msgspec.json.encode(Evaluation(number, digest, loss, evaluators)))

    cache_key = ("evaluation", number, digest, int(time.monotonic()))
    return await coordinator.response_cache.get_value(cache_key, encode_evaluation)


def select_evaluators(model_digest: Digest, keys: Iterable[PublicKey]) -> list[PublicKey]:
    """Return the validators that evaluate a model. The sample changes with each model."""
    return sorted(keys, key=lambda key: hash_tagged("evaluator", model_digest, key))[
        :EVALUATOR_COUNT
    ]


def find_agreed_loss(losses: Collection[int], evaluator_count: int, tolerance: int) -> int | None:
    """Return the median of `losses` if a majority of the evaluators is within `tolerance` of it."""
    median = median_low(losses or [0])
    close_count = sum(abs(loss - median) <= tolerance for loss in losses)
    return median if 2 * close_count > evaluator_count else None
