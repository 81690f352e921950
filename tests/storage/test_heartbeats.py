"""Which reveals a heartbeat declares as logged."""

import asyncio
from types import SimpleNamespace

from hearthline.client.coordinator import Outcome
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase
from hearthline.storage.heartbeat import HeartbeatLogger

DEADLINE_MS, NOW_MS = 1000, 2000


async def test_heartbeat_passes_the_deadline_only_together_with_the_unlogged_reveals():
    requests = asyncio.Queue()

    async def append_entries(entries):
        requests.put_nowait(entries)
        return [Outcome(time_ms=NOW_MS)] * len(entries)

    context = SimpleNamespace(
        name="storage-0",
        is_member=True,
        parameters=Parameters(),
        sent_reveals={"first": "first entry"},
        start_task=asyncio.create_task,
        status=SimpleNamespace(round_number=1, phase=Phase.REVEAL, reveal_deadline_ms=DEADLINE_MS),
        coordinator=SimpleNamespace(
            append_entries=append_entries, get_max_pool_time_ms=lambda: NOW_MS
        ),
        store=SimpleNamespace(
            disk=SimpleNamespace(error=None),
            list_locations=lambda: [SimpleNamespace(round_number=1)],
        ),
    )
    heartbeats = HeartbeatLogger(context)
    heartbeats.unlogged_arrivals_ms.update(first=900, last=950)
    heartbeats.read_until_ms = DEADLINE_MS
    task = asyncio.create_task(heartbeats.send_heartbeats())
    (heartbeat,) = await requests.get()
    assert heartbeat.sent_ms == DEADLINE_MS  # timely bytes may be unread

    heartbeats.read_until_ms = NOW_MS
    (heartbeat,) = await requests.get()
    assert (heartbeat.drained_ms, heartbeat.sent_ms > DEADLINE_MS) == (900, True)

    context.sent_reveals["last"] = "last entry"
    while (request := await requests.get())[-1].drained_ms <= DEADLINE_MS:
        pass
    assert request[:-1] == ["first entry", "last entry"]
    task.cancel()
