"""The entry point of a run's validator processes."""

import pkgutil
import time
from collections.abc import Mapping
from functools import partial
from typing import Any

import torch
from torch import Tensor

from hearthline.bench.coalition.validator import ColludingRound
from hearthline.bench.plan import MachineContext
from hearthline.model.network import Network
from hearthline.protocol.scoring.measurements import GRADIENT_PASS_COST
from hearthline.protocol.tokens import Tokens
from hearthline.validator.node import run_validator
from hearthline.validator.round import ValidatorRound


class PaddedNetwork(Network):
    """A network whose evaluations take at least `evaluation_floor_s`, like a larger one."""

    def __init__(self, evaluation_floor_s: float, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._token_time_s = evaluation_floor_s / self.spec.batch_token_count

    def compute_logits(self, factors: Mapping[str, Tensor], tokens: Tokens) -> Tensor:
        """Run one forward pass, and sleep for the rest of its time."""
        end_s = time.monotonic() + self._token_time_s * tokens.size
        logits = super().compute_logits(factors, tokens)
        pass_cost = GRADIENT_PASS_COST if torch.is_grad_enabled() else 1
        time.sleep(pass_cost * max(0, end_s - time.monotonic()))
        return logits


async def run_planned_validator(
    context: MachineContext, validator_index: int, round_number: int
) -> None:
    """Run the honest or colluding validator that has `validator_index` in the round."""
    plan, scenario = context.plan, context.plan.scenario
    directory = context.create_key_directory(plan.get_validator_name(validator_index, round_number))
    round_class: type[ValidatorRound] = ValidatorRound
    if validator_index >= plan.honest_validator_count:
        colluder_keys = frozenset(plan.derive_colluder_keys(round_number))
        round_class = pkgutil.resolve_name(scenario.coalition.factory)(
            scenario.coalition.strategy, colluder_keys, context.attacker_keys, scenario.seed
        )
    if issubclass(round_class, ColludingRound):
        round_class.pool_secret = context.pool.secret
    await run_validator(
        context.pool.config.coordinator_urls,
        directory,
        # A shared cache would let the validators of a machine download each model only once.
        cache_directory=directory / "cache",
        network_class=partial(PaddedNetwork, scenario.evaluation_floor_s),
        thread_count=scenario.placement.threads_per_validator,
        round_class=round_class,
    )
