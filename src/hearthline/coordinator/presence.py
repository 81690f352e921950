"""Distinguishes a small pool's stopped validator from a slow one, which gets a grace period."""

import asyncio
from collections.abc import Container
from contextlib import suppress

from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.validator_api import fetch_validator_states
from hearthline.protocol.committees.registry import TaskRegistry
from hearthline.protocol.entries import ValidatorsOffline
from hearthline.protocol.errors import HearthlineError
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
