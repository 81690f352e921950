"""What the committees contribute to the record of a round, and their public progress."""

import msgspec

from hearthline.protocol.committees.messages import Report
from hearthline.protocol.crypto import PublicKey, Signed
from hearthline.protocol.shards import Shard


class ValidatorResult(msgspec.Struct, frozen=True, kw_only=True):
    """One validator's statement for a round. Finality sets `slashed` and `reward`."""

    key: PublicKey
    valid_report_count: int
    missed_seat_count: int
    dispute_count: int
    token_count: int  # self-reported
    pay_units: int  # 0 if suspended
    conviction: str | None  # why the validator was suspended
    is_slashable: bool
    slashed: int = 0
    reward: int = 0


class DisputeRecord(msgspec.Struct, frozen=True):
    """One dispute. Validators are indexes into the round's validators."""

    leaf_index: int
    update_index: int
    parties: tuple[int, int]
    convicted: tuple[int, ...]
    is_closed: bool


class AuditTarget(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An update to replay: its round, its shard, and the sketch that storage computed."""

    round_number: int
    shard: Shard
    sketch: bytes


class AuditProgress(msgspec.Struct, frozen=True):
    """What an unfinished audit carries into the next round."""

    auditors: tuple[PublicKey, ...] = ()


class AuditRequest(msgspec.Struct, frozen=True):
    """The ledger's request for `auditor_count` matching replays of `target`."""

    target: AuditTarget
    auditor_count: int
    progress: AuditProgress | None = None


class AuditResult(msgspec.Struct, frozen=True):
    """An audit that ended in this round."""

    target: AuditTarget
    is_passed: bool


class Evidence(msgspec.Struct, frozen=True):
    """The signed reports from which anyone can check the round's measurements and audits."""

    reports: list[Signed[Report]]


class LeafView(msgspec.Struct, frozen=True):
    """One leaf of the open round. Its members and their values stay hidden."""

    update_count: int
    seat_count: int
    report_count: int
    is_locked: bool


class TreeView(msgspec.Struct, frozen=True):
    """Progress of the latest round's task tree, for display."""

    round_number: int
    leaves: list[LeafView]
    sums: list[list[bool]]  # per level, whether each sum is done
    juries: list[DisputeRecord]
    token_counts: list[int]
    reveals_per_second: list[int] = []
