"""The runs of `benchmarks.learning`: a pool, and one process with one worker's tokens per round."""

import dataclasses
from collections import Counter
from functools import partial

import numpy as np
import torch
from msgspec.structs import replace

from devtools.study.parallel import map_forked
from devtools.study.rounds import StudyRound
from devtools.study.settings import Cohort, StudySettings, build_honest_cohorts
from hearthline.bench.workers.behavior import DEFAULT_ATTACKER_MIX, HONEST, assign_behaviors
from hearthline.model.preconditioner import Preconditioner
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.scoring.measurements import LOSS_SCALE

ROUND_COUNT = 30
TEST_SEQUENCE_COUNT = 1024
CURVE_POINT_COUNT = 10
WARMUP_SHARE = 0.03
PRECONDITIONER_ROUND_COUNT = 4  # one process refreshes it this rarely, from a whole shard


def measure_test_loss(pool, adapter):
    return pool.network.compute_loss(adapter, pool.test_tokens[:TEST_SEQUENCE_COUNT]) / LOSS_SCALE


def run_single_process(optimizer, round_count, batch_size, learning_rate, pool, state):
    """Train with warm-up and linear decay, with "adam" or the pool's "own" optimizer."""
    network, shard_size = pool.network, pool.parameters.training.shard_sequence_count
    rng, training_set = np.random.default_rng(list(pool.secret)), pool.training_set
    epoch_count = round_count * shard_size // training_set.sequence_count + 1
    order = np.concatenate(
        [rng.permutation(training_set.sequence_count) for _ in range(epoch_count)]
    )
    step_count = round_count * shard_size // batch_size
    values = network.load_vector(state.adapter)
    values.grad = gradient = torch.zeros_like(values)
    factors = network.split_trainable_adapter(values, gradient)
    adam = torch.optim.Adam([values], betas=(0.9, 0.99), fused=True)
    for step, indexes in enumerate(order[: step_count * batch_size].reshape(-1, batch_size)):
        is_refresh = step * batch_size % (PRECONDITIONER_ROUND_COUNT * shard_size) < batch_size
        if optimizer == "own" and is_refresh:
            rows = training_set.get_sequences(rng.choice(order, min(shard_size, 128)))
            preconditioner = Preconditioner(network, values.numpy(), rows)
        gradient.zero_()
        network.accumulate_gradient(factors, training_set.get_sequences(indexes))
        rate = learning_rate * min((step + 1) / (WARMUP_SHARE * step_count), 1 - step / step_count)
        if optimizer == "own":
            preconditioner.transform_gradient(gradient)
            values.sub_(gradient, alpha=rate)
        else:
            adam.param_groups[0]["lr"] = rate
            adam.step()
    return {
        "optimizer": optimizer,
        "round_count": round_count,
        "batch_size": batch_size,
        "learning_rate": learning_rate,
        "loss": measure_test_loss(pool, values.numpy()),
        "test_digest": compute_digest(pool.test_tokens.tobytes()),
    }


def run_pool(
    pool,
    state,
    worker_counts,
    process_count,
    attacker_count=0,
    has_replays=False,
    has_round_limit=True,
):
    """Run one round for each of `worker_counts`, with the settings that `init` chose."""
    round_count = len(worker_counts)
    parameters = replace(pool.parameters, max_rounds=round_count if has_round_limit else 0)
    pool = dataclasses.replace(pool, parameters=parameters)
    settings = StudySettings(
        checks_honest_rows=False,
        has_replays=has_replays,
        process_count=process_count,
    )
    behaviors = Counter(assign_behaviors(DEFAULT_ATTACKER_MIX, attacker_count))
    attackers = [Cohort(behavior, count) for behavior, count in behaviors.items()]
    adapters, rounds = {0: state.adapter}, []
    for number, count in enumerate(worker_counts, 1):
        cohorts = build_honest_cohorts(count) + attackers
        state, outcome = StudyRound(pool, state, settings).run_cohorts(cohorts)
        honest = outcome.updates[:count]
        rounds.append(
            {
                "worker_count": count,
                "paid_count": sum(update.reward > 0 for update in honest),
                "zero_reasons": Counter(
                    update.zero_reason for update in honest if update.zero_reason
                ),
                "honest_weight": sum(
                    item.weight for item in outcome.updates if item.label == HONEST
                ),
                "weight": sum(update.weight for update in outcome.updates),
                "learning_rate": outcome.procedure.learning_rate,
                "step_index": (0, *outcome.procedure.step_candidates).index(outcome.step),
                "last_half_percent": state.schedule.last_half_percent,
                "evaluation_loss": outcome.evaluation_loss / LOSS_SCALE,
            }
        )
        print(number, *rounds[-1].values(), flush=True)
        if number % (round_count // CURVE_POINT_COUNT) == 0:
            adapters[number] = state.adapter
    losses = map_forked(partial(measure_test_loss, pool), list(adapters.values()), process_count)
    return {
        "loss": losses[-1],
        "curve": list(zip(adapters, losses, strict=True)),
        "rounds": rounds,
        "test_digest": compute_digest(pool.test_tokens.tobytes()),
    }
