import pytest

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.storage_health import StorageHealth
from hearthline.protocol.windows import Windows


@pytest.mark.parametrize("deadline", ["commit_deadline_ms", "reveal_deadline_ms"])
def test_outages_just_before_a_deadline_leave_time_for_retries_twice(deadline):
    windows = Windows(Parameters(storage_timeout_ms=3000), StorageHealth(), 0)
    remaining_times_ms = []
    for duration_ms in (10_000, 1500, 10_000):
        start_ms = getattr(windows, deadline) - 200
        windows.process_log_outage(start_ms, duration_ms)
        remaining_times_ms.append(getattr(windows, deadline) - start_ms - duration_ms)
    assert remaining_times_ms == [3000, 1500, 200]
