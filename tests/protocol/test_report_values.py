"""The packed values of a report."""

import numpy as np
import pytest

from hearthline.bench.simulation import world
from hearthline.protocol.committees.task_registry import OpenReportTask, TaskRegistry
from hearthline.protocol.errors import ErrorCode
from hearthline.protocol.messages import MAX_REPORT_VALUE, Report, encode_rows

KEY = "1" * 64


def open_task(shape, handle_report=None):
    registry = TaskRegistry((KEY,), "0" * 64)
    registry.assign_task(registry.open_task(OpenReportTask(shape, handle_report)), [0])
    return registry


@pytest.mark.parametrize(
    ("rows", "expected_size"),
    [
        ([], 0),
        ([[-(2**31), 1], [2, 2**31 - 1]], 16),
        ([[0, 2**31]], 16),
        ([[-MAX_REPORT_VALUE, MAX_REPORT_VALUE]], 16),
    ],
)
def test_task_receives_the_encoded_rows(rows, expected_size):
    received = []
    registry = open_task((len(rows), 2), lambda _, values: received.append(values))
    message = world.build_report(KEY, 1, 0, rows).message
    assert len(message.body.values) == expected_size
    assert registry.check_answer(message) is None
    registry.process_report(message)
    assert [(values.dtype, values.tolist()) for values in received] == [(np.int64, rows)]


@pytest.mark.parametrize(
    "values",
    [
        *map(bytes, (0, 4, 7, 12, 24)),
        *(encode_rows([(0, value)]) for value in (MAX_REPORT_VALUE + 1, -(2**63))),
    ],
)
def test_invalid_size_or_magnitude_is_refused(values):
    message = world.wrap_message(KEY, Report(1, 0, values, 0))
    assert open_task((1, 2)).check_answer(message).code is ErrorCode.MALFORMED
