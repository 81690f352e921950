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
    """Get the mean milliseconds by which a round like the latest ones exceeds the current windows.

    It is negative if they closed early. Pauses do not count. It is null if none of the last 20
    rounds had an update.
    """
    await coordinator.reader.wait_for_barrier()
    replica = coordinator.replica
    number = await replica.database.run_query(read_last_round_number)
    parameters = replica.machine.parameters
    windows_ms = parameters.commit_window_ms + parameters.reveal_window_ms

    async def encode_overhead() -> msgspec.Raw:
        overhead_ms = await _measure_overhead_ms(replica, number, windows_ms)
        return msgspec.Raw(msgspec.json.encode(overhead_ms))

    cache_key = ("overhead", number, windows_ms)
    return await coordinator.response_cache.get_value(cache_key, encode_overhead)


def compute_overhead_ms(
    length_ms: int, deadline_ms: int, windows_ms: int, current_windows_ms: int
) -> int:
    """Return by how much a round of `length_ms` would exceed `current_windows_ms`.

    Its reveal deadline came `deadline_ms` after its opening. If that is less than its `windows_ms`,
    it closed early, and other windows change its length only if they end sooner.
    """
    if deadline_ms >= windows_ms:
        return length_ms - windows_ms
    return length_ms - max(deadline_ms, current_windows_ms)


async def _measure_overhead_ms(replica: Replica, number: int, current_ms: int) -> int | None:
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
            length_ms = end_ms - timeline_ms["opened"]
            deadline_ms = timeline_ms.get("reveal_deadline", end_ms) - timeline_ms["opened"]
            overheads_ms.append(compute_overhead_ms(length_ms, deadline_ms, windows_ms, current_ms))
        next_opened_ms = timeline_ms["opened"]
        number = await replica.database.run_query(read_last_round_number, number - 1)
    return round(mean(overheads_ms)) if overheads_ms else None
