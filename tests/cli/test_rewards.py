"""The table of `hearthline rewards`."""

from unittest.mock import Mock

import pytest

from hearthline.cli.accounts import _print_worker_rounds
from hearthline.client.accounts import Statement
from tests.worker.test_earnings import ACCOUNT


@pytest.mark.parametrize(("reward", "expected_count"), [(0, 2), (1, 0)])
def test_reward_that_rounds_to_zero_is_named_and_explained(capsys, reward, expected_count):
    result = Mock(reward=reward, zero_reason=None, measurement=Mock(gain=1), deferred_reward=0)
    result.deferral_reason = result.no_weight_reason = None
    result.commit.body.sequence_count = 8
    _print_worker_rounds(Statement(ACCOUNT, {1: result}, [], 0))
    assert capsys.readouterr().out.count("no_payout") == expected_count
