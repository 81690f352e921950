"""How a round's procedure follows from the settings and from earlier rounds."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.training.procedure import ScheduleState, TrainingConfig
from hearthline.protocol.training.schedule import advance_schedule, choose_step, compute_procedure

CONFIG = TrainingConfig(training_batch_size=4, learning_rate=0.01, update_rms=0.04)
PARAMETERS = Parameters(training=CONFIG, step_candidates=(600, 1200))


def run_rounds(step_indexes, parameters=PARAMETERS, accepted_count=8):
    """Return the procedure of each round, and of the one after. Index 0 takes no step."""
    schedule = ScheduleState()
    procedures = [compute_procedure(parameters, schedule)]
    for index in step_indexes:
        opening = SimpleNamespace(
            parameters=parameters, schedule=schedule, procedure=procedures[-1]
        )
        step = (0, *procedures[-1].step_candidates)[index]
        header = SimpleNamespace(accepted_count=accepted_count, step=step, step_losses=())
        schedule = advance_schedule(opening, header)
        procedures.append(compute_procedure(parameters, schedule))
    return procedures


def list_rates(*arguments, **options):
    return [procedure.learning_rate for procedure in run_rounds(*arguments, **options)]


def test_largest_step_lengthens_the_next_steps_and_any_other_lowers_the_rate():
    first, raised, lowered, lowest = run_rounds([2, 1, 0])
    assert raised.step_candidates[-1] > first.step_candidates[-1]
    assert (
        raised.learning_rate == first.learning_rate > lowered.learning_rate > lowest.learning_rate
    )


def test_adaptation_is_bounded_and_recovers():
    procedures = run_rounds([0] * 500 + [2] * 500)
    assert procedures[500].learning_rate == CONFIG.learning_rate / 8
    assert procedures[-1] == replace(procedures[0], step_candidates=(2400, 4800))


@pytest.mark.parametrize(("worker_count", "expected"), [(1, 100), (40, 25), (1000, 1)])
def test_last_half_of_the_workers_adds_the_share_of_noise_in_a_step(worker_count, expected):
    parameters = replace(PARAMETERS, momentum=0, step_candidates=(500, 1000))
    opening = SimpleNamespace(
        parameters=parameters,
        schedule=ScheduleState(),
        procedure=compute_procedure(parameters, ScheduleState()),
        reference=SimpleNamespace(divergence=10**7),
    )
    losses = [(step, 10**9 - 3000 * step + step**2) for step in (0, 500, 1000)]
    header = SimpleNamespace(accepted_count=worker_count, step=1000, step_losses=losses)
    assert opening.schedule.last_half_percent is None
    assert advance_schedule(opening, header).last_half_percent == expected


def test_rounds_without_accepted_updates_change_nothing():
    parameters = replace(PARAMETERS, max_rounds=3)
    assert set(list_rates([0] * 5, parameters, accepted_count=0)) == {CONFIG.learning_rate}


def test_rate_decays_toward_the_round_limit_and_stays_positive_beyond_it():
    rates = list_rates([2] * 35, replace(PARAMETERS, max_rounds=30))
    assert rates[:10] == list_rates([2] * 9)
    assert rates[20:30] == sorted(rates[20:30], reverse=True)
    assert 0 < rates[35] == rates[29] < max(rates) / 8


def test_constant_schedule_keeps_the_rate():
    parameters = replace(PARAMETERS, max_rounds=3, training=replace(CONFIG, schedule="constant"))
    assert set(list_rates([2, 0, 1], parameters)) == {CONFIG.learning_rate}


def test_steps_undo_the_scale_that_keeps_updates_at_one_size():
    for procedure in run_rounds([1, 1, 2, 1, 0, 0]):
        assert procedure.learning_rate * procedure.update_scale == pytest.approx(0.01)
        steps = [step * procedure.update_scale for step in procedure.step_candidates]
        assert steps == pytest.approx([600, 1200], rel=0.01)


@pytest.mark.parametrize("learning_rate", [1e-12, 1000.0])
def test_extreme_rates_give_valid_steps(learning_rate):
    parameters = replace(PARAMETERS, training=replace(CONFIG, learning_rate=learning_rate))
    (procedure,) = run_rounds([], parameters)
    assert all(0 < step < 2**31 for step in procedure.step_candidates)


def test_largest_step_that_lowers_the_loss_is_chosen():
    assert choose_step([(0, 100), (600, 90), (1200, 99)]) == 1200
    assert choose_step([(0, 100), (600, 99), (1200, 100)]) == 600
    assert choose_step([(0, 100), (600, 101)]) == choose_step([]) == 0


def test_step_that_overshoots_far_is_not_chosen():
    assert choose_step([(0, 2 * 10**9), (600, 18 * 10**8), (1200, 19 * 10**8)]) == 600
