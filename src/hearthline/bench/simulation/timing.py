"""How long the parts of a simulated pool take."""

from dataclasses import dataclass

from hearthline.operations import plan
from hearthline.protocol.entries import Entry, ReportEntry
from hearthline.protocol.scoring.measurements import Measurement

_ROW_SIZE = 4 * len(Measurement._fields)


@dataclass(frozen=True)
class Timing:
    """The defaults describe a pool whose coordinators and links are never a bottleneck."""

    hop_ms: float = 10  # from an applied batch to a validator, and from an answer to the writer
    # Processor time of the coordinators, which are one queue.
    proposal_ms: float = 0
    entry_ms: float = 0
    row_ms: float = 0  # for each measurement in a report
    drain_ms: int = 0  # by which the storage nodes' drained time lags behind the pool time
    send_margin_ms: int = 0  # from the last reveal to the deadline
    bytes_per_ms: float = 1_000_000  # of each transfer
    request_ms: float = 0  # that a download or an upload takes beside its transfer
    relay_hop_count: int = 1  # transfers from the holder of the mean to a validator
    build_ms: float = 200  # from a recipe to its stored model
    speed_range: tuple[float, float] = (0.5, 1.0)  # of evaluation times, over `evaluation_time_ms`

    def estimate_proposal_ms(self, entries: list[Entry]) -> float:
        """Return the coordinators' time for one request with `entries`."""
        reports = (entry.message.body for entry in entries if isinstance(entry, ReportEntry))
        row_count = sum(-(-len(report.values) // _ROW_SIZE) for report in reports)
        return self.proposal_ms + len(entries) * self.entry_ms + row_count * self.row_ms

    def estimate_transfer_ms(self, byte_count: int) -> float:
        """Return the time of one download or upload of `byte_count` bytes."""
        return self.request_ms + byte_count / self.bytes_per_ms


# Fitted to the stages of the storm on 206 machines, with `evaluation_time_ms` 1600
# (journal/storm.md), and scaled like the constants of `plan`.
STORM_TIMING = Timing(
    hop_ms=500 * plan.LOG_HOP_S,
    proposal_ms=0.23,
    entry_ms=0.155,
    row_ms=1000 * plan.MEASUREMENT_S,
    drain_ms=round(1000 * plan.DRAIN_S),
    send_margin_ms=800,
    bytes_per_ms=250_000,
    request_ms=1000 * plan.REQUEST_S,
    relay_hop_count=plan.RELAY_HOP_COUNT,
    build_ms=80,
    speed_range=(0.55, 1.0),
)
