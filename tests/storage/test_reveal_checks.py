"""When a home node checks a reveal by itself, and when it asks a coordinator."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.client.coordinator import Outcome
from hearthline.protocol.crypto import Signed
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.storage.context import NodeContext


@pytest.fixture(scope="module")
def simulation():
    pool = SimulatedPool(4, Parameters(commit_window_ms=2000, reveal_window_ms=2000))
    pool.start_round(world.build_keys("worker", 1))
    return pool.machine, pool.run_until_final().body


@pytest.fixture
def message(simulation):
    update = simulation[1].updates[0]
    return Signed(update.reveal, update.commit.key, "0" * 128)


@pytest.fixture
def context(simulation, message):
    """A node that has logged the commit of `message`."""
    machine, body = simulation
    pool = SimpleNamespace(
        pool_id=machine.pool_id, genesis=None, first_job=machine.job, config=body.opening
    )
    context = NodeContext(pool, "storage-0", None, AsyncMock(), None)
    context.opening, context._status = body.opening, SimpleNamespace(phase=Phase.REVEAL)
    context.unrevealed_commits[message.key] = body.updates[0].commit.body
    return context


async def test_only_a_repeated_reveal_needs_a_coordinator(context, message):
    assert await context.check_reveal(message) == Outcome(None, None)
    assert await context.check_reveal(message) is context.coordinator.check_reveal.return_value


@pytest.mark.parametrize("field", ["digest", "salt", "declarations_digest", "size", "round_number"])
async def test_coordinator_decides_a_mismatched_reveal(context, message, field):
    value = getattr(message.body, field)
    body = replace(message.body, **{field: value + 1 if isinstance(value, int) else "f" * 64})
    outcome = await context.check_reveal(replace(message, body=body))
    assert outcome is context.coordinator.check_reveal.return_value


@pytest.mark.parametrize("phase", [Phase.COMMIT, Phase.SCORE])
async def test_coordinator_decides_outside_the_reveal_phase(context, message, phase):
    context.status.phase = phase
    assert await context.check_reveal(message) is context.coordinator.check_reveal.return_value
