"""Distinguishes a small pool's stopped validator from a slow one, which gets a grace period."""

import asyncio
from collections import Counter
from contextlib import suppress

from hearthline.coordinator.components import Coordinator
from hearthline.protocol.committees.registry import TaskRegistry
from hearthline.protocol.entries import ValidatorsOffline
from hearthline.protocol.errors import HearthlineError
from hearthline.timing import CHECK_INTERVAL_S


def list_offline_validators(registry: TaskRegistry, stream_counts: Counter[str]) -> list[int]:
    """Return the silent validators without a stream, if the others are a majority in each leaf."""
    keys = registry.keys
    if len(keys) > registry.parameters.committee_size:
        return []
    offline = [item for item in registry.list_silent_validators() if not stream_counts[keys[item]]]
    return offline if 2 * len(offline) < len(keys) else []


async def log_offline_validators(coordinator: Coordinator) -> None:
    """As the writer, log each change of the open round's offline validators, until cancelled."""
    replica = coordinator.replica
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        if replica.writer != coordinator.name or replica.machine.committees is None:
            continue
        registry = replica.machine.committees.registry
        offline = list_offline_validators(registry, coordinator.stream_counts)
        if set(offline) != registry.offline:
            entry = ValidatorsOffline(registry.opening.round_number, tuple(offline))
            with suppress(HearthlineError):
                await coordinator.writer.propose_entries([entry])
