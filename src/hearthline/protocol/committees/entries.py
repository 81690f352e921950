"""The log entries that the committees of the open round consume."""

import msgspec

from hearthline.protocol.committees.messages import Report, SumClaim
from hearthline.protocol.crypto import Count, Digest, Signed
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.log_entry import LogEntry


class ReportEntry(LogEntry, frozen=True):
    """A validator's report."""

    message: Signed[Report]


class SumPart(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The bytes of a sum's file that hold one range of coordinates."""

    offset: Count
    size: Count
    digest: Digest


class SumEntry(LogEntry, frozen=True):
    """A storage node's statement that it received a sum or a gradient.

    `checksum` and `sketch` describe the upload, under `StorageKeys.checksum_seed`. When the claim
    has a divisor, `blob` is the mean that the node derived.
    """

    message: Signed[SumClaim]
    blob: BlobRef
    checksum: int
    sketch: bytes = b""
    parts: tuple[SumPart, ...] = ()
    part_checksums: tuple[int, ...] = ()  # each of the vector that is zero outside the part


class MeanEntry(LogEntry, frozen=True):
    """A storage node's statement that it derived `mean` from the inputs with `input_digest`."""

    round_number: Count
    input_digest: Digest
    mean: BlobRef


class AddAssignees(LogEntry, frozen=True):
    """The scheduler's request to extend the draws for a task to `draw_count` in all."""

    round_number: Count
    task_id: Count
    draw_count: Count


class ReissueTask(LogEntry, frozen=True):
    """The scheduler's request to repeat a sum whose result was lost, or to split a stalled one."""

    round_number: Count
    task_id: Count


class CloseWave(LogEntry, frozen=True):
    """The scheduler's request to score and sum the reveals so far, ahead of the seal."""

    round_number: Count
    wave_index: Count


class RestartAttempt(LogEntry, frozen=True):
    """The scheduler's request to start again with the same committees, since gradients are lost."""

    round_number: Count
    attempt_index: Count


class AvoidValidators(LogEntry, frozen=True):
    """The writer's list of the validators that have stopped reading their feeds, by index.

    It affects only who gets sums and when backups are drawn, and never a grace period.
    """

    round_number: Count
    validators: tuple[Count, ...]


SchedulerEntry = AddAssignees | ReissueTask | CloseWave | RestartAttempt | AvoidValidators
