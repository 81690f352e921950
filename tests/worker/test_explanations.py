"""The limits that a worker logs beside a zero."""

from unittest.mock import AsyncMock, Mock

import pytest
from hearthline.protocol.scoring.baseline import compute_baseline
from msgspec.structs import replace

from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.scoring.credit import compute_min_excess
from hearthline.protocol.scoring.measurements import LOSS_SCALE, ZeroReason
from hearthline.worker.delivery import SubmissionSender
from tests.protocol.test_scoring import PARAMETERS, RULES, SPEC, TYPICAL, build_opening


def build_result(measurement, reason=None):
    commit = Mock(body=Mock(sequence_count=64))
    return Mock(measurement=measurement, zero_reason=reason, has_false_row=False, commit=commit)


@pytest.mark.parametrize("reason", [ZeroReason.HARMFUL, ZeroReason.NOT_FROM_SHARD])
async def test_logged_limit_follows_the_reference_updates(reason):
    opening = build_opening(PARAMETERS)
    rules = replace(RULES, min_excess=None)
    reference = TYPICAL._replace(divergence=rules.max_divergence)
    measurement = TYPICAL._replace(divergence=2 * rules.max_divergence, excess=0)
    connection = Mock(coordinator=AsyncMock(), home=Mock(opening=opening))
    connection.pool.genesis.model = SPEC
    connection.coordinator.get_challenge.return_value.rules = rules
    connection.coordinator.get_update_result.return_value = build_result(reference)
    result = build_result(measurement, reason)
    pending = Mock(round_number=opening.round_number, messages=Mock(commit=result.commit))
    sender = SubmissionSender(connection, None, pending)
    _, text = await sender._explain_result(Mock(), result, None)

    baseline = compute_baseline(SPEC, opening, rules, [(reference, 64)])
    minimum = compute_min_excess(replace(rules, min_excess=baseline.min_excess), measurement, 64)
    limit = baseline.max_paid_divergence if reason is ZeroReason.HARMFUL else minimum
    assert text.endswith(f" {limit / LOSS_SCALE:g}).")


@pytest.mark.parametrize("code", [ErrorCode.WRONG_ROUND, ErrorCode.COMMIT_LATE])
async def test_refusal_is_the_reason_only_if_no_restore_skipped_the_round(code):
    sender, refusal = SubmissionSender(Mock(), None, Mock()), Refusal(code, "refused")
    assert (await sender._explain_result(Mock(), None, refusal))[0] == code
    assert (await sender._explain_result(None, None, refusal))[0] == ZeroReason.ROUND_ABANDONED
