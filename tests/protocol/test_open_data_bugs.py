"""Promises about added data that the state machine does not keep yet."""

import pytest
from msgspec.structs import replace

from hearthline.protocol.scoring.measurements import Measurement
from tests.protocol.test_paid_limits import AFTER_ADDITION, score_beside
from tests.protocol.test_scoring import REFERENCE, TYPICAL


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it cannot be told from poison")
def test_honest_outlier_is_paid_long_after_an_addition_in_another_script():
    """The values are those of honest workers in round 62 of a pool with 28% Cyrillic text."""
    *references, outlier = (
        Measurement(TYPICAL.norm, *(value * 10**6 for value in values))
        for values in [(47, 240, 454, 231), (22, 99, 483, 427), (46, 880, 536, 301)]
    )
    reference = replace(REFERENCE, gain=27 * 10**6, divergence=136 * 10**6, added_segment_count=1)
    opening = replace(AFTER_ADDITION, reference=reference)
    assert score_beside(opening, [*references, outlier], outlier)[0] is None
