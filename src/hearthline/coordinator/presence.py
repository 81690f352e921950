"""Logs which validators a round waits for, and the loss that they report between rounds."""

import asyncio
import time
from collections.abc import Container
from contextlib import suppress

import msgspec

from hearthline.client.wire import Evaluation
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.timing import (
    EVALUATION_TIMEOUT_S,
    FEED_SILENCE_S,
    VALIDATOR_LAUNCH_TIMEOUT_S,
)
from hearthline.coordinator.validator_api import (
    fetch_evaluation,
    fetch_feed_readers,
    fetch_validator_states,
)
from hearthline.protocol.committees.entries import AvoidValidators
from hearthline.protocol.committees.registry import TaskRegistry
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.entries import AwaitValidators, EvaluationEntry, ValidatorsOffline
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.pool_state import EVALUATION_BLOCKER
from hearthline.timing import CHECK_INTERVAL_S


def list_offline_validators(registry: TaskRegistry, connected_keys: Container[str]) -> list[int]:
    """Return the silent, disconnected validators, if the others are a majority in each leaf."""
    keys = registry.keys
    if len(keys) > registry.parameters.committee_size:
        return []
    offline = [
        item for item in registry.list_silent_validators() if keys[item] not in connected_keys
    ]
    return offline if 2 * len(offline) < len(keys) else []


async def log_offline_validators(coordinator: Coordinator) -> None:
    """As the writer, log each change of the open round's offline validators, until cancelled."""
    replica = coordinator.replica
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        if replica.writer != coordinator.name or replica.machine.committees is None:
            continue
        registry = replica.machine.committees.registry
        if offline := list_offline_validators(registry, coordinator.list_connected_validators()):
            # They may not have reconnected since this coordinator started, or cannot reach it.
            connected_keys = (await fetch_validator_states(coordinator)).connected
            offline = list_offline_validators(registry, connected_keys)
        if set(offline) != registry.offline:
            entry = ValidatorsOffline(registry.opening.round_number, tuple(offline))
            with suppress(HearthlineError):
                await coordinator.writer.propose_entries([entry])


async def log_avoided_validators(coordinator: Coordinator) -> None:
    """As the writer, log which validators have stopped reading their feeds, until cancelled.

    With half of them, further draws cannot help, and the fault is probably this coordinator's.
    """
    replica = coordinator.replica
    silence_starts_s: dict[PublicKey, float] = {}
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        committees = replica.machine.committees
        if replica.writer != coordinator.name or not (committees and committees.attempt):
            silence_starts_s = {}
            continue
        registry, start_s = committees.registry, time.monotonic()
        silent_keys = registry.indexes.keys() - await fetch_feed_readers(coordinator)
        silence_starts_s = {key: silence_starts_s.get(key, start_s) for key in silent_keys}
        indexes = {
            registry.indexes[key]
            for key in silent_keys
            if start_s - silence_starts_s[key] >= FEED_SILENCE_S
        }
        if 2 * len(indexes) >= len(registry.keys):
            indexes &= registry.avoided
        if indexes != registry.avoided:
            entry = AvoidValidators(registry.opening.round_number, tuple(sorted(indexes)))
            with suppress(HearthlineError):
                await coordinator.writer.propose_entries([entry])


async def log_evaluations(coordinator: Coordinator) -> None:
    """As the writer, log the loss of each model that `target_loss` waits for, until cancelled."""
    replica, start_s = coordinator.replica, time.monotonic()
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        machine = replica.machine
        is_idle = machine.get_opening() is None and not replica.has_unconfirmed_round
        if not (replica.writer == coordinator.name and is_idle and machine.pool.awaits_evaluation):
            start_s = time.monotonic()
            continue
        if machine.pool.get_opening_blocker() != EVALUATION_BLOCKER:  # no round is delayed yet
            start_s = time.monotonic()
        timeout_s = EVALUATION_TIMEOUT_S + 2 * machine.parameters.evaluation_time_ms / 1000
        with suppress(HearthlineError):
            evaluation = msgspec.json.decode(await fetch_evaluation(coordinator), type=Evaluation)
            if evaluation.loss is not None or time.monotonic() > start_s + timeout_s:
                entry = EvaluationEntry(evaluation.model_digest, evaluation.loss)
                await coordinator.writer.propose_entries([entry])


async def end_validator_wait(coordinator: Coordinator) -> None:
    """Let round 1 open once no validator is starting, or after `validator_start_timeout_s`.

    A validator that has sent nothing for VALIDATOR_LAUNCH_TIMEOUT_S counts as stopped.
    """
    replica, timeout_s = coordinator.replica, coordinator.pool.config.validator_start_timeout_s
    silence_end_s = time.monotonic() + VALIDATOR_LAUNCH_TIMEOUT_S
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        pool = replica.machine.pool
        if not pool.awaits_validators or coordinator.reader.describe_failure():
            silence_end_s = time.monotonic() + VALIDATOR_LAUNCH_TIMEOUT_S
            continue
        states = await fetch_validator_states(coordinator)
        keys = set(pool.get_active_validators()) - states.ready - states.connected
        if time.monotonic() > silence_end_s:
            keys &= states.starting
        if not keys or pool.time_ms >= 1000 * timeout_s:
            with suppress(HearthlineError):
                await coordinator.writer.propose_entries([AwaitValidators(False)])
