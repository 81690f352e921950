"""The check of stored copies, after a run and between its rounds."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from blake3 import blake3

from hearthline.bench import convergence, faults
from hearthline.bench.events import CopiesChecked, Failure
from hearthline.bench.scenario import Fault
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.parameters import Parameters
from tests.support.histories import build_plan

NAMES = [f"storage-{index}" for index in range(4)]


def build_blob(name):
    return BlobRef(blake3(name.encode()).hexdigest(), len(name))


def build_record(number):
    header = SimpleNamespace(round_number=number, model=build_blob(f"m{number}"), velocity=None)
    update = SimpleNamespace(reveal=build_blob(f"u{number}"), weight=1)
    return SimpleNamespace(header=header, body=SimpleNamespace(updates=[update]))


@pytest.mark.parametrize(
    ("changed_counts", "retention_rounds", "bucket_names", "expected"),
    [
        ({}, 0, None, None),
        ({"u2": 2}, 0, None, "2 intact copies of 3"),
        ({"u1": 0}, 1, None, None),
        ({"u1": 1}, 1, None, "past retention_rounds"),
        ({"u1": 0, "u2": 2}, 1, None, "2 intact copies of 3"),
        ({"u1": 0, "u2": 0}, 0, "m1 m2 u1 u2", None),
        ({}, 0, "m1 u1 u2", "not in the bucket"),
        ({"m1": 2}, 0, "m1 m2 u1 u2", "2 intact copies of 3"),
    ],
)
async def test_each_blob_is_where_the_settings_require(
    tmp_path, monkeypatch, changed_counts, retention_rounds, bucket_names, expected
):
    for blob_name, count in (dict.fromkeys(["m1", "m2", "u1", "u2"], 3) | changed_counts).items():
        for name in NAMES[:count]:
            (directory := tmp_path / name / "blobs-v1" / "any").mkdir(parents=True, exist_ok=True)
            (directory / build_blob(blob_name).digest).write_text(blob_name)

    async def verify_blob(blob, round_number):
        return blob in map(build_blob, bucket_names.split())

    monkeypatch.setattr(convergence, "Bucket", lambda *_: Mock(verify_blob=verify_blob))
    context = Mock(data_directory=tmp_path)
    context.pool.config = SimpleNamespace(
        storage=[SimpleNamespace(name=name) for name in NAMES],
        parameters=Parameters(retention_rounds=retention_rounds),
        object_store=bucket_names,
    )
    client = AsyncMock(get_record=AsyncMock(side_effect=build_record))
    client.get_status.return_value.final_round_number = 2
    problem = await convergence.check_copies(context, client, set(NAMES), 2, 0)
    assert expected in problem if expected else problem is None


async def test_copies_are_due_a_minute_after_their_round_and_after_a_fault(monkeypatch):
    """Round N is final after 40 N seconds, and a fault ends with round 2."""
    clock, recorder = SimpleNamespace(time_s=0), Mock()
    fault = Fault(action="kill", target="storage-0", round_number=2, anchor="opened", duration_s=0)
    context = Mock(plan=build_plan(rounds=6, faults=(fault,)))
    context.pool.config.coordinators = []
    nodes = Mock(names=NAMES, apply_fault=lambda *_: AsyncMock())

    async def wait_for_phase(number, phase):
        clock.time_s = 40 * number
        if number == fault.round_number:
            await injector.run_fault(fault)

    async def check_copies(context, client, names, last_round, timeout_s):
        return f"rounds up to {last_round} lack copies"

    monkeypatch.setattr(faults, "time", SimpleNamespace(monotonic=lambda: clock.time_s))
    monkeypatch.setattr(faults, "Recorder", lambda _: recorder)
    monkeypatch.setattr(faults, "check_copies", check_copies)
    watcher = Mock(wait_for_phase=wait_for_phase, wait_for_anchor=AsyncMock())
    injector = faults.FaultInjector(context, watcher, nodes)
    await injector.check_copies_between_rounds()
    assert [call.args[0] for call in recorder.record_event.call_args_list[1:]] == [
        CopiesChecked(4, 2),
        Failure("after round 4, rounds up to 2 lack copies"),
        CopiesChecked(5, 3),
        Failure("after round 5, rounds up to 3 lack copies"),
    ]
