"""Which stalls a node reports as lost uploads, under scripted clocks."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.storage import heartbeat

DEADLINE_MS = 100_000


@pytest.mark.parametrize(
    ("offset_ms", "stall_ms", "cpu_ms", "is_reported"),
    [
        pytest.param(-9000, 4000, 0, True, id="pause-before"),
        pytest.param(-9000, 2000, 0, False, id="short-pause-before"),
        pytest.param(-100, 2000, 0, True, id="short-pause-over"),
        pytest.param(100, 9000, 0, False, id="pause-after"),
        pytest.param(-100, 9000, 4000, False, id="busy-over"),
    ],
)
def test_only_a_pause_that_begins_by_the_deadline_is_reported(
    monkeypatch, offset_ms, stall_ms, cpu_ms, is_reported
):
    now_ms, used_ms = DEADLINE_MS + offset_ms, 0
    clocks = SimpleNamespace(monotonic=lambda: now_ms / 1000, process_time=lambda: used_ms / 1000)
    monkeypatch.setattr(heartbeat, "time", clocks)
    context = Mock(parameters=Parameters(), sent_reveals={})
    context.status = Mock(round_number=1, phase=Phase.REVEAL, reveal_deadline_ms=DEADLINE_MS)
    context.coordinator = Mock(get_pool_time_ms=lambda: now_ms, get_max_pool_time_ms=lambda: now_ms)
    context.store = Mock(disk=Mock(error=None), list_locations=lambda: [Mock(round_number=1)])
    heartbeats = heartbeat.HeartbeatLogger(context)
    heartbeats._send_heartbeat = Mock()
    heartbeats._send_due_heartbeat()
    heartbeats._logged_s, heartbeats._logged_loss_count = now_ms / 1000, heartbeats._loss_count
    with heartbeats.track_operation():
        now_ms, used_ms = now_ms + stall_ms, cpu_ms
    heartbeats._send_due_heartbeat()
    assert heartbeats._send_heartbeat.call_args.args[1].has_lost_uploads is is_reported
    is_operation_slow = stall_ms > context.parameters.storage_timeout_ms  # a fault of its own
    entry = heartbeats._send_heartbeat.call_args.args[1]
    assert entry.was_only_paused is (is_reported and not is_operation_slow)

    for error in ("disk error", None):
        now_ms, context.store.disk.error = now_ms + 1000, error
        heartbeats._send_due_heartbeat()
    entry = heartbeats._send_heartbeat.call_args.args[1]
    assert entry.has_lost_uploads and not entry.was_only_paused
