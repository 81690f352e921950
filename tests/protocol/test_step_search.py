"""The tolerance of loss votes."""

import pytest
from msgspec.structs import replace

from hearthline.bench.simulation import world
from hearthline.protocol.committees.step_search import StepSearch, open_evaluation_vote
from hearthline.protocol.committees.task_registry import TaskRegistry
from hearthline.protocol.parameters import Parameters


@pytest.mark.parametrize("open_vote", [StepSearch, open_evaluation_vote])
@pytest.mark.parametrize(
    ("rounding_error", "expected_suspended"), [(1000, {2}), (2_500_000, set())]
)
def test_loss_tolerance_follows_the_rounding_error_of_the_model(
    open_vote, rounding_error, expected_suspended
):
    genesis = world.build_genesis(3, Parameters())
    registry = TaskRegistry(tuple(genesis.stakes), "0" * 64)
    reference = replace(genesis.reference, rounding_error=rounding_error)
    vote = open_vote(registry, genesis.parameters, world.SPEC, reference)
    # 80,000 is three standard deviations of the mean of 8,192 errors of 2,500,000.
    for key, error in zip(registry.keys, (0, 0, 80_000), strict=True):
        registry.process_report(world.build_report(key, 1, 0, [(4 * 10**9 + error,)]).message)
    vote.advance(None) if open_vote is StepSearch else vote.advance()
    assert registry.suspended == expected_suspended
    assert registry.conduct[0].valid_report_count == 1
