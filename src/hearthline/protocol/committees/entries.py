"""The log entries that the committees of the open round consume."""

from hearthline.protocol.committees.messages import Report, SumClaim
from hearthline.protocol.crypto import Count, Signed
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.log_entry import LogEntry


class ReportEntry(LogEntry, frozen=True):
    """A validator's report."""

    message: Signed[Report]


class SumEntry(LogEntry, frozen=True):
    """A storage node's statement that it received a sum or a gradient.

    `checksum` and `sketch` describe the upload, under `StorageKeys.checksum_seed`. When the claim
    has a divisor, `blob` is the mean that the node derived.
    """

    message: Signed[SumClaim]
    blob: BlobRef
    checksum: int
    sketch: bytes = b""


class AddAssignees(LogEntry, frozen=True):
    """The scheduler's request to draw `count` more validators for a task."""

    round_number: Count
    task_id: Count
    count: Count


class ReissueTask(LogEntry, frozen=True):
    """The scheduler's request to repeat a task whose result was lost."""

    round_number: Count
    task_id: Count


SchedulerEntry = AddAssignees | ReissueTask
