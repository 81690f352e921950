"""The limits that a worker logs beside a zero, deferred pay or an update without weight."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.records import UpdateResult
from hearthline.protocol.scoring.credit import compute_min_excess, find_failed_test
from hearthline.protocol.scoring.decisions import DeferralReason, FallbackReason, NoWeightReason
from hearthline.protocol.scoring.explanations import explain_fallback
from hearthline.protocol.scoring.measurements import LOSS_SCALE, ZeroReason
from hearthline.worker.delivery import SubmissionSender
from tests.protocol.test_scoring import RULES, TYPICAL


def build_result(measurement, **fields):
    result = UpdateResult(
        Mock(body=Mock(sequence_count=64)), None, None, measurement, False, (), None, 1, 0, 0
    )
    return replace(result, **fields)


async def explain_outcome(result, rules=RULES, fallback_reason=None):
    connection = Mock(coordinator=AsyncMock())
    connection.coordinator.get_challenge.return_value.rules = rules
    sender = SubmissionSender(connection, None, Mock())
    return await sender._explain_result(
        Mock(fallback_reason=fallback_reason, reference_limits=None), result, None
    )


@pytest.mark.parametrize("is_deferred", [False, True])
@pytest.mark.parametrize("name", ["harmful", "not_from_shard", "no_gain"])
async def test_failed_test_is_logged_with_its_value_and_limit(name, is_deferred):
    measurement, value, limit = {
        "harmful": (TYPICAL._replace(divergence=10**10), 10**10, RULES.max_divergence),
        "not_from_shard": (TYPICAL._replace(excess=-7), -7, compute_min_excess(RULES, TYPICAL, 64)),
        "no_gain": (TYPICAL._replace(gain=-(10**9)), -(10**9), -RULES.gain_margin),
    }[name]
    assert find_failed_test(RULES, measurement, 64, False) == name
    fields = {"deferral_reason": DeferralReason(name), "deferred_reward": 5}
    fields = fields if is_deferred else {"zero_reason": ZeroReason(name)}
    zero_reason, text = await explain_outcome(build_result(measurement, **fields))
    assert zero_reason == (None if is_deferred else name)
    assert f": {value / LOSS_SCALE:g} (" in text and f" {limit / LOSS_SCALE:g})." in text
    assert ("Pay is deferred" in text) == is_deferred


async def test_noise_is_explained_by_its_gain_on_the_shard():
    rules, measurement = replace(RULES, min_excess=None), TYPICAL._replace(gain=1, excess=0)
    reason = find_failed_test(rules, measurement, 64, False)
    result = build_result(measurement, deferral_reason=reason, deferred_reward=5)
    assert "Measured gain on the shard: 1e-09 (minimum" in (await explain_outcome(result, rules))[1]


@pytest.mark.parametrize("reason", FallbackReason)
async def test_update_without_weight_names_the_cause_of_the_fallback(reason):
    result = build_result(TYPICAL, no_weight_reason=NoWeightReason.FALLBACK)
    _, text = await explain_outcome(result, fallback_reason=reason)
    assert "Not merged: " in text and text.endswith(explain_fallback(reason))


@pytest.mark.parametrize("code", [ErrorCode.WRONG_ROUND, ErrorCode.COMMIT_LATE])
async def test_refusal_is_the_reason_only_if_no_restore_skipped_the_round(code):
    sender, refusal = SubmissionSender(Mock(), None, Mock()), Refusal(code, "refused")
    assert (await sender._explain_result(Mock(), None, refusal))[0] == code
    assert (await sender._explain_result(None, None, refusal))[0] == ZeroReason.ROUND_ABANDONED
