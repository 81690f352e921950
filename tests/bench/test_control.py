"""The commit window that a run derives from its load generators' training time."""

from hearthline.bench.control import compute_commit_window_ms
from hearthline.bench.scenario import Scenario
from hearthline.protocol.parameters import Parameters


def test_commit_window_allows_for_replays_only_if_they_run_during_it():
    def compute_window_ms(replay_count, in_round_audits):
        scenario = Scenario(workers=7, validators=3, in_round_audits=in_round_audits)
        parameters = Parameters(replays_per_validator=replay_count)
        return compute_commit_window_ms(scenario, parameters, training_ms=10_000)

    assert 10_000 < compute_window_ms(20, True) == compute_window_ms(1, True)
    assert compute_window_ms(1, True) < compute_window_ms(1, False) < compute_window_ms(20, False)
