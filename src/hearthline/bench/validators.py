"""The entry point of a run's validator processes."""

import pkgutil

from hearthline.bench.plan import MachineContext
from hearthline.validator.node import run_validator
from hearthline.validator.round import ValidatorRound


async def run_planned_validator(
    context: MachineContext, validator_index: int, round_number: int
) -> None:
    """Run the honest or colluding validator that has `validator_index` in the round."""
    plan, scenario = context.plan, context.plan.scenario
    directory = context.create_key_directory(plan.get_validator_name(validator_index, round_number))
    round_class = ValidatorRound
    if validator_index >= plan.honest_validator_count:
        colluder_keys = frozenset(plan.derive_colluder_keys(round_number))
        round_class = pkgutil.resolve_name(scenario.coalition.factory)(
            scenario.coalition.strategy, colluder_keys, context.attacker_keys, scenario.seed
        )
    await run_validator(
        context.pool.config.coordinator_urls,
        directory,
        # A shared cache would let the validators of a machine download each model only once.
        cache_directory=directory / "cache",
        evaluation_floor_s=scenario.evaluation_floor_s,
        thread_count=scenario.placement.threads_per_validator,
        round_class=round_class,
    )
