"""The loss of a step yields the model thread to reports, unless that would multiply its work."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.validator.round import count_step_jobs


@pytest.mark.parametrize(("rank", "expected_count"), [(4, 16), (56, 16), (256, 4), (1016, 1)])
def test_job_count_follows_the_rank(rank, expected_count):
    spec = replace(world.SPEC, rank=rank, sequence_length=128)
    assert count_step_jobs(spec, 64) == expected_count
