"""How much of a partial shard's replay is left when the commits close."""

import itertools

import pytest

from devtools.simulation import world
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.training.procedure import TrainingConfig
from hearthline.validator.checkpoints import list_part_ends

SHARD_SIZE = 1024


@pytest.mark.parametrize("commit_window_ms", [60_000, 420_000, 1_920_000, 3_840_000])
def test_part_of_a_replay_that_fills_the_commit_window_takes_half_the_reveal_window(
    commit_window_ms,
):
    training = TrainingConfig(shard_sequence_count=SHARD_SIZE)
    parameters = Parameters(commit_window_ms=commit_window_ms, training=training)
    ends = list_part_ends(0, SHARD_SIZE, world.build_first_opening(12, parameters))
    part_size = max(end - start for start, end in itertools.pairwise([0, *ends]))
    assert commit_window_ms * part_size / SHARD_SIZE <= parameters.reveal_window_ms / 2
    assert ends[-1] == SHARD_SIZE and len(ends) >= 8
