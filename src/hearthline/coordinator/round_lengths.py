"""The measured length of rounds."""

from statistics import mean

import msgspec

from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.round_tables import read_last_round_number
from hearthline.protocol.records import RoundDiagnostics
from hearthline.timing import LOG_TIMEOUT_S

ENDPOINTS = EndpointTable()

_ROUND_COUNT = 20


class _Windows(msgspec.Struct):
    commit_window_ms: int
    reveal_window_ms: int


class _Opening(msgspec.Struct):
    parameters: _Windows


class _Header(msgspec.Struct):
    reveal_count: int
    abandon_reason: str | None = None


@ENDPOINTS.add_endpoint("GET", "/v1/round-overhead", int | None)
async def get_round_overhead_ms(coordinator: Coordinator) -> msgspec.Raw:
    """Get the mean milliseconds by which the latest trained rounds exceeded their two windows.

    It is negative if they closed early. Pauses do not count. It is null if none of the last 20
    rounds had an update.
    """
    await coordinator.reader.wait_for_barrier()
    replica = coordinator.replica
    number = await replica.database.run_query(read_last_round_number)

    async def encode_overhead() -> msgspec.Raw:
        return msgspec.Raw(msgspec.json.encode(await _measure_overhead_ms(replica, number)))

    return await coordinator.response_cache.get_value(("overhead", number), encode_overhead)


async def _measure_overhead_ms(replica: Replica, number: int) -> int | None:
    overheads_ms, next_opened_ms = [], 0
    for _ in range(_ROUND_COUNT):
        metadata = await replica.archive.get_metadata(number) if number else None
        if metadata is None or "diagnostics" not in metadata.unhashed_fields:  # protocol version 1
            break
        diagnostics = msgspec.json.encode(metadata.unhashed_fields["diagnostics"])
        timeline_ms = msgspec.json.decode(diagnostics, type=RoundDiagnostics).timeline_ms
        header = msgspec.json.decode(metadata.header, type=_Header)
        if header.reveal_count and header.abandon_reason is None:
            windows = msgspec.json.decode(metadata.body["opening"], type=_Opening).parameters
            gap_ms = next_opened_ms - timeline_ms["final"]
            end_ms = next_opened_ms if 0 < gap_ms <= 1000 * LOG_TIMEOUT_S else timeline_ms["final"]
            windows_ms = windows.commit_window_ms + windows.reveal_window_ms
            overheads_ms.append(end_ms - timeline_ms["opened"] - windows_ms)
        next_opened_ms = timeline_ms["opened"]
        number = await replica.database.run_query(read_last_round_number, number - 1)
    return round(mean(overheads_ms)) if overheads_ms else None
