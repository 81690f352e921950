"""Derives the latest state of the log archive from its checkpoint, segments and head."""

from collections.abc import Awaitable, Callable, Mapping

import msgspec
from msgspec import Raw

from hearthline.coordinator.changes import LedgerChange
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import AddressChange, Checkpoint, Snapshot
from hearthline.coordinator.log_archive_formats import (
    CheckpointObject,
    HeadObject,
    LedgerIndex,
    OpenRound,
    RoundObject,
    StateObject,
    format_round_slot,
    get_progress,
)
from hearthline.coordinator.replica import Replica
from hearthline.coordinator.replication.log import LogRecord, check_page
from hearthline.coordinator.round_tables import ArchivedRound
from hearthline.pool.log_archive import (
    CHECKPOINT_SLOT,
    FIRST_VERSION,
    STATE_SLOT,
    LogVersion,
    ObjectName,
    list_segments,
)
from hearthline.protocol.errors import HearthlineError


class IncompleteLogError(HearthlineError):
    """The listed objects lack records before the head."""

    def __init__(self, index: int) -> None:
        super().__init__(
            f"no copy of the archived log record {index} is reachable; start the other storage "
            "nodes, or move their log-archive/ away to restore only a backup"
        )


class _LedgerRecorder(Database):
    """Collects a replica's rounds and addresses, without a file. A head lists the settlements."""

    def __init__(self) -> None:
        self.address_changes: list[AddressChange] = []
        self.round_slots: dict[int, str] = {}
        self.round_objects: dict[ObjectName, bytes] = {}

    def add_record(self, record: LogRecord, format_version: int) -> None:
        """Discard `record`."""

    def set_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Discard `checkpoint`."""

    def add_ledger_change(self, change: LedgerChange) -> None:
        """Keep `change` if it is a round or an address."""
        if isinstance(change, AddressChange):
            self.address_changes.append(change)
        elif isinstance(change, ArchivedRound):
            digest = msgspec.json.decode(change.header)["body_digest"]
            slot = format_round_slot(change.round_number, digest)
            record = {"header": Raw(change.header), "body": change.body, **change.unhashed_fields}
            content = msgspec.msgpack.encode(RoundObject(msgspec.json.encode(record), []))
            self.round_slots[change.round_number] = slot
            self.round_objects[ObjectName(slot)] = content


async def replay_archive(
    head: HeadObject,
    versions: Mapping[str, str],
    read_object: Callable[[ObjectName], Awaitable[bytes]],
    secret: bytes,
) -> tuple[StateObject, dict[ObjectName, bytes]]:
    """Return the state at `head` or at a later checkpoint, and the replayed rounds' objects.

    A decided round becomes final, with the record that the lost coordinators may have published.
    """
    version = versions.get(CHECKPOINT_SLOT, FIRST_VERSION)
    log_id = LogVersion.from_text(versions[STATE_SLOT]).log_id
    is_checkpoint_later = version > versions[STATE_SLOT]
    if CHECKPOINT_SLOT not in versions or not (
        is_checkpoint_later or LogVersion.from_text(version).log_id == log_id
    ):
        raise IncompleteLogError(1)
    content = await read_object(ObjectName(CHECKPOINT_SLOT, version))
    start = msgspec.msgpack.decode(content, type=CheckpointObject)
    replica = Replica(head.genesis_json, secret, recorder := _LedgerRecorder())
    replica.skips_outdated_round = True
    replica.apply_snapshot(Snapshot(start.checkpoint, [], []))
    ledger = start.ledger
    if not is_checkpoint_later:
        for segment in list_segments(versions, log_id):
            if replica.position.index < min(segment.last_index, head.position.index):
                content = await read_object(segment.name)
                _apply_records(replica, msgspec.msgpack.decode(content, type=list[LogRecord]), head)
        _apply_records(replica, head.records, head)
        if replica.position != head.position:
            raise IncompleteLogError(replica.position.index + 1)
        if replica.machine.is_round_decided:
            replica.finalize_round()
        replica.confirm_round(defers_checkpoint=True)
        ledger = LedgerIndex(
            ledger.round_slots | recorder.round_slots,
            head.settlements.slots,
            head.settlements.write_offs,
            ledger.address_changes + recorder.address_changes,
        )
    machine, opening = replica.machine, replica.machine.get_opening()
    state = StateObject(
        progress=get_progress(machine.pool),
        unix_time_s=head.unix_time_s,
        genesis_json=head.genesis_json,
        config_toml=head.config_toml,
        storage_nodes=machine.pool.storage_nodes,
        write_quorum=head.write_quorum,
        machine_state=msgspec.msgpack.encode(machine.pool),
        may_lack_settlements=replica.may_lack_settlements,
        open_round=OpenRound(
            machine.count_undisclosed_batches(), opening.validators if opening else ()
        ),
        ledger=ledger,
    )
    return state, recorder.round_objects


def _apply_records(replica: Replica, records: list[LogRecord], head: HeadObject) -> None:
    """Apply those of `records` up to `head` that continue `replica`; none after a gap."""
    position = replica.position
    records = [
        record
        for record in records
        if position.index < record.position.index <= head.position.index
    ]
    if records and records[0].position.index == position.index + 1:
        check_page(position, records, head.position)
        replica.apply_records(records)
