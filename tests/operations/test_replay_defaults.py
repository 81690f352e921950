"""The shards, replays and budget that `init` chooses, and the warnings of `pool upgrade`."""

import re

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.world import SPEC
from hearthline.operations.pace_defaults import (
    choose_shard_limit,
    compute_extended_window_ms,
    fit_replay_time,
    fit_windows,
    report_replay_limits,
)
from hearthline.operations.pay_defaults import fit_pay_defaults
from hearthline.operations.replay_defaults import (
    compute_default_shard_limit,
    estimate_replay_ms,
    fit_replay_count,
    list_replay_warnings,
)
from hearthline.operations.upgrade import list_upgrade_warnings
from hearthline.pool.config_editing import override_parameters
from hearthline.protocol.committees.replays import count_announced_replays
from hearthline.protocol.committees.sizes import fit_committee_size
from hearthline.protocol.genesis import TensorSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Stake
from hearthline.protocol.rounds.admission import compute_cutoff_ms
from hearthline.protocol.scoring.rules import compute_screening_capacity, plan_evidence
from tests.support.simulation import create_pool

STAKE = Stake(Parameters().minimum_stake, 1)


def set_shard_size(size, **overrides):
    return override_parameters(Parameters(**overrides), [f"shard_sequence_count={size}"])


@pytest.mark.parametrize("validator_count", [1, 3, 7, 8, 12, 40, 400])
def test_slowest_validator_finishes_the_replays_of_default_shards(validator_count):
    size = compute_default_shard_limit(SPEC, Parameters(), validator_count, ["max_workers"])
    parameters = fit_pay_defaults(SPEC, set_shard_size(size), validator_count, ())
    replay_ms = estimate_replay_ms(SPEC, parameters)
    own_count = count_announced_replays(parameters, validator_count, 100_000)
    assert compute_cutoff_ms(parameters) + own_count * replay_ms < parameters.commit_window_ms
    busy_ms = (own_count + parameters.replays_per_validator) * replay_ms + 64 * 1000
    assert 0.6 * 540_000 < busy_ms <= 0.8 * 540_000
    assert parameters.replays_per_validator >= 2
    assert list_replay_warnings(SPEC, parameters, validator_count) == []


@pytest.mark.parametrize(("validator_count", "worker_count"), [(4, 5), (4, 80), (12, 80), (40, 30)])
def test_announced_replays_match_a_simulated_round(validator_count, worker_count):
    pool = create_pool(validator_count, replays_per_validator=4)
    workers = world.build_keys("worker", worker_count)
    pool.vet_workers(workers)
    pool.start_round(workers)
    evidence = pool.run_until_final().body.evidence
    replay_count = sum(len(item.reports) for item in (*evidence.samples, *evidence.audits))
    expected_count = count_announced_replays(pool.machine.parameters, validator_count, worker_count)
    assert expected_count == -(-replay_count // validator_count)


@pytest.mark.parametrize("validator_count", [1, 3, 7])
def test_small_pool_is_sized_for_the_workers_that_its_votes_cover(validator_count):
    size, lines = compute_default_shard_limit(SPEC, Parameters(), validator_count, ()), []
    assert size > compute_default_shard_limit(SPEC, Parameters(), validator_count, ["max_workers"])
    parameters = fit_pay_defaults(SPEC, set_shard_size(size), validator_count, ())
    assert list_replay_warnings(SPEC, replace(parameters, max_workers=12), validator_count) == []
    report_replay_limits(SPEC, parameters, validator_count, (), lines.append)
    assert len(lines) == 1 and re.match(r"With over 1[23] workers", lines[0])


@pytest.mark.parametrize(("sequence_count", "expected_count"), [(64, 8), (1900, 2), (10**5, 1)])
def test_long_shards_get_fewer_replays(sequence_count, expected_count):
    spec = replace(SPEC, batch_sequence_count=64)
    parameters = fit_replay_count(spec, set_shard_size(sequence_count), 400)
    assert parameters.replays_per_validator == expected_count


@pytest.mark.parametrize("batch_sequence_count", [16, 64])
def test_400_validators_score_100000_workers_within_the_default_budget(batch_sequence_count):
    spec = replace(SPEC, batch_sequence_count=batch_sequence_count)
    parameters = fit_pay_defaults(spec, fit_committee_size(Parameters(), 400), 400, ())
    assert parameters.max_workers >= 100_000 and parameters.scoring == Parameters().scoring
    plan = plan_evidence(spec, parameters, 400, compute_screening_capacity(spec, parameters, 400))
    assert plan.tokens_per_validator <= 33 * spec.batch_token_count


def test_each_remedy_of_the_upgrade_warning_removes_it():
    parameters = set_shard_size(3000)
    (warning,) = list_upgrade_warnings(SPEC, parameters, [STAKE] * 14)
    remedies = re.findall(r"(shard_sequence_count|commit_window_ms) to (\d[\d,]*\d)", warning)
    assert len(remedies) == 2
    for name, value in remedies:
        fitted = override_parameters(parameters, [f"{name}={value.replace(',', '')}"])
        assert list_upgrade_warnings(SPEC, fitted, [STAKE] * 14) == []
    open_parameters = override_parameters(parameters, ["training.mode=open"])
    assert list_upgrade_warnings(SPEC, open_parameters, [STAKE] * 14) == []


@pytest.mark.parametrize("confirmed_count", [0, 3])
def test_upgrade_after_a_restore_counts_unconfirmed_stakes(confirmed_count):
    stakes = [STAKE] * confirmed_count + [Stake(0, 1, 9, False, STAKE)] * (14 - confirmed_count)
    (warning,) = list_upgrade_warnings(SPEC, set_shard_size(3000), stakes)
    assert "for 14 validator(s)" in warning


@pytest.mark.parametrize(
    ("fixed_names", "can_grow"),
    [
        ([], True),
        (["shard_sequence_count"], True),
        (["commit_window_ms"], False),
        (["sequence_replay_us"], False),
    ],
)
def test_window_grows_for_the_sample_unless_the_operator_fixed_it(fixed_names, can_grow):
    parameters, lines = set_shard_size(16, evaluation_time_ms=60_000), []
    parameters = fit_replay_time(parameters, 4.0, fixed_names)
    report_replay_limits(SPEC, parameters, 12, fixed_names, lines.append)
    (line,) = lines
    assert ("grows from 420 s to up to 942 s" in line) == can_grow != line.startswith("Warning")
    assert compute_extended_window_ms(SPEC, parameters, 12, 10) == parameters.commit_window_ms


@pytest.mark.parametrize("validator_count", [12, 40, 400])
def test_default_shard_is_the_longest_whose_sample_extends_no_window(validator_count):
    parameters = fit_committee_size(Parameters(evaluation_time_ms=1000), validator_count)
    parameters = fit_replay_time(parameters, 0.091, ())
    size = choose_shard_limit(SPEC, parameters, validator_count, (), print)
    for count, is_extended in ((size, False), (size + 2, True)):
        sized = replace(
            parameters, training=replace(parameters.training, shard_sequence_count=count)
        )
        sized = fit_replay_count(SPEC, sized, validator_count)
        window_ms = compute_extended_window_ms(SPEC, sized, validator_count, sized.max_workers)
        assert (window_ms > parameters.commit_window_ms) is is_extended
    assert choose_shard_limit(SPEC, parameters, 3, (), print) is None


@pytest.mark.parametrize(
    ("update_mb", "training_s", "validator_count", "fixed_names", "expected_s"),
    [
        (1, 5, 3, [], (60, 30)),
        (10, 40, 3, [], (320, 45)),
        (40, 250, 3, [], (420, 120)),
        (1, 5, 3, ["commit_window_ms", "reveal_window_ms"], (420, 120)),
        (1, 5, 40, [], (420, 120)),
        (400, 5, 40, [], (420, 325)),
    ],
)
def test_windows_follow_the_shard_and_the_update(
    update_mb, training_s, validator_count, fixed_names, expected_s
):
    spec = replace(SPEC, layout=(TensorSpec("weight", (update_mb, 500_000)),))
    fitted = fit_windows(spec, Parameters(), 1000 * training_s, validator_count, fixed_names)
    assert (fitted.commit_window_ms / 1000, fitted.reveal_window_ms / 1000) == expected_s
