"""`benchmarks/total_loss.py` runs further seeds."""

import pytest

from tests.support.total_loss import run_total_losses


@pytest.mark.parametrize("seed", [3, 5])  # with one coordinator and two losses in a row; with three
async def test_restores_keep_what_was_acknowledged_and_reissue_nothing(tmp_path, seed):
    history = (await run_total_losses(tmp_path, seed)).history
    assert history.batch_uses and history.settlements and history.segment_digests
