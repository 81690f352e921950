from hearthline.bench.simulation import world
from hearthline.protocol.entries import HeartbeatEntry
from tests.support.simulation import advance_time, apply_entry, open_machine


def report_interruption(machine, name, duration_ms):
    apply_entry(machine, HeartbeatEntry(name, machine.time_ms, duration_ms))
    return machine.get_status().extension_ms


def test_interruption_extends_the_window_only_near_the_deadline_and_once_per_node():
    machine = open_machine()
    deadline_ms = machine.get_status().reveal_deadline_ms
    apply_entry(
        machine, world.build_submission(machine.pool_id, machine.get_opening(), "1" * 64)[0]
    )
    advance_time(machine, deadline_ms - 5000)
    assert report_interruption(machine, "storage-0", 800) == 0
    advance_time(machine, deadline_ms - 100)
    assert report_interruption(machine, "unknown", 800) == 0
    assert report_interruption(machine, "storage-0", 800) == 700
    assert report_interruption(machine, "storage-0", 3000) == 700
