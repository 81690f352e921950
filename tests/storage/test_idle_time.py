"""The share of a round that background work gets, in virtual time."""

import asyncio
import random
from unittest.mock import Mock

import pytest

from devtools.simulation.virtual_time import run_in_virtual_time
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.storage.idle_time import IdleTime

STEP_S = 0.25


def measure_idle_times(rounds):
    """Return for each round of (commit_s, reveal_s) whether each of its steps was idle."""

    async def run_rounds():
        changes, context = asyncio.Queue(), Mock(parameters=Parameters())
        context.wait_for_change = lambda version: changes.get()
        context.store.disk.error = None
        context.coordinator.get_pool_time_ms.return_value = 0
        context.status = Mock(phase=Phase.FINAL, final_round_number=0)
        idle_time, results = IdleTime(context), []
        task = asyncio.create_task(idle_time.follow_rounds())
        for number, durations_s in enumerate(rounds):
            results.append([])
            for phase, duration_s in zip((Phase.COMMIT, Phase.REVEAL), durations_s, strict=True):
                context.status = Mock(phase=phase, final_round_number=number, reveal_deadline_ms=0)
                changes.put_nowait(None)
                for _ in range(int(duration_s / STEP_S)):
                    await asyncio.sleep(STEP_S)
                    results[-1].append(idle_time.is_pool_idle())
        task.cancel()
        return results

    return run_in_virtual_time(run_rounds(), random.Random(0))


@pytest.mark.parametrize("commit_s", [1, 21, 29, 420])
@pytest.mark.parametrize("reveal_s", [2, 120])
def test_every_round_has_idle_time_however_early_its_windows_close(commit_s, reveal_s):
    for steps in measure_idle_times([(commit_s, reveal_s)] * 4)[1:]:
        assert sum(steps) >= len(steps) / 5
        assert not any(steps[-int(reveal_s / 2 / STEP_S) :])  # when most reveals arrive


def test_workers_of_a_long_round_download_the_model_undisturbed():
    steps = measure_idle_times([(420, 120)] * 2)[1]
    assert not any(steps[: int(29 / STEP_S)]) and not any(steps[int(421 / STEP_S) :])


def test_first_short_round_after_a_long_one_delays_background_work_only_once():
    assert any(measure_idle_times([(420, 2), (21, 2), (21, 2)])[2])
