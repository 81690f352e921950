"""What the pool remembers of each worker key: its claim to a slot, and whether it is vetted."""

from collections.abc import Iterable, Iterator, Set

import msgspec
from msgspec.structs import replace

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.transfers import TransferReason
from hearthline.protocol.records import RoundBody, RoundHeader, RoundOpening, UpdateResult
from hearthline.protocol.scoring.decisions import Standing
from hearthline.protocol.slices import iterate_slices

# Holding a slot therefore costs at least a quarter of an honest worker's training.
SLOT_ROUNDS_PER_SHARD = 4
MAX_HELD_PERCENT = 95  # of the capacity, so that no set of keys can exclude all newcomers
FULL_PERCENT = 90  # of the capacity; with this many updates, a held slot can exclude another key
MAX_IDLE_ROUND_COUNT = 5000  # after which an absent key is no longer vetted; bounds a checkpoint


def needs_vetting_audit(opening: RoundOpening, update: UpdateResult) -> bool:
    """Return whether an audit of `update` would vet its key, so that it needs one even unpaid."""
    procedure = opening.procedure
    if not update.credit or update.standing.is_vetted or procedure.mode == "open":
        return False
    return update.commit.body.sequence_count >= procedure.shard_sequence_count


class WorkerStanding(msgspec.Struct, array_like=True, gc=False):
    """One key's history."""

    round_count: int  # further training rounds with a claim to a slot; negative since it ended
    has_vested: bool = False
    is_vetted: bool = False  # an audit has reproduced a full shard, or the operator named the key
    has_withheld: bool = False  # it revealed nothing for its last reservation
    is_flagged: bool = False  # its last update failed a test

    @property
    def is_proven(self) -> bool:
        """Whether the key has cost more than a ticket."""
        return self.has_vested or self.is_vetted


class EstablishedWorkers(msgspec.Struct):
    """The standing of each key that is vetted or has a claim to a slot, oldest key first."""

    standings: dict[str, WorkerStanding] = {}
    named_keys: list[PublicKey] = []  # that the operator has vetted since the last final round
    shard_sizes: list[tuple[int, int]] = []  # (first round, `shard_sequence_count`), oldest first

    def select_slot_holders(self, opening: RoundOpening) -> set[PublicKey]:
        """Return the keys that need no ticket in the round of `opening`."""
        parameters, unvetted_count = opening.parameters, 0
        holders = set(parameters.reference_workers[: opening.capacity])
        ranking = sorted(
            self.standings.items(),
            key=lambda item: (item[1].round_count > 0, item[1].is_proven, item[1].round_count),
            reverse=True,
        )
        for key, standing in ranking:
            is_preferred = standing.is_proven and standing.round_count > 0
            percent = min(100 if is_preferred else parameters.reserved_percent, MAX_HELD_PERCENT)
            if len(holders) >= opening.capacity * percent // 100:
                break
            if standing.is_vetted or unvetted_count < opening.newcomer_capacity * percent // 100:
                unvetted_count += not standing.is_vetted and key not in holders
                holders.add(key)
        return holders

    def get_standing(self, key: PublicKey, *, is_late: bool = False) -> Standing:
        """Return the standing of a reservation by `key`, which is no reference worker."""
        standing = self.standings.get(key)
        if standing is None or not standing.is_vetted:
            return Standing.UNVETTED
        if standing.has_withheld:
            return Standing.UNDELIVERED
        return Standing.LATE if is_late else Standing.ELIGIBLE

    def is_proven(self, key: PublicKey) -> bool:
        """Return whether `key` is vetted or has vested pay."""
        return key in self.standings and self.standings[key].is_proven

    def list_proven_keys(self) -> set[PublicKey]:
        """Return the keys that are vetted or have vested pay."""
        return {key for key, item in self.standings.items() if item.is_vetted or item.has_vested}

    def list_vetted_keys(self) -> set[PublicKey]:
        """Return the keys that are vetted."""
        return {key for key, item in self.standings.items() if item.is_vetted}

    def list_flagged_keys(self) -> set[PublicKey]:
        """Return the keys whose last update failed a test."""
        return {key for key, item in self.standings.items() if item.is_flagged}

    def vet_workers(self, keys: Iterable[PublicKey]) -> None:
        """Vet `keys` without an audit, and give each the claim to a slot that one shard earns."""
        for key in keys:
            standing = self.standings.setdefault(key, WorkerStanding(0))
            if not standing.is_vetted:
                standing.is_vetted = True
                standing.round_count = max(standing.round_count, SLOT_ROUNDS_PER_SHARD)
                self.named_keys.append(key)

    def add_round(
        self, body: RoundBody, header: RoundHeader, prepared: "Renewal | None" = None
    ) -> Set[PublicKey]:
        """Apply a final round, and return the keys of `Renewal.accepted_counts`.

        `prepared` must be a renewal of the present standings by the same updates and idle slots.
        """
        is_abandoned = header.abandon_reason is not None
        renewal = prepared or Renewal(self.standings, body, is_abandoned=is_abandoned)
        list(renewal.slices)
        self.standings, size = renewal.standings, body.opening.procedure.shard_sequence_count
        if not self.shard_sizes or self.shard_sizes[-1][1] != size:
            self.shard_sizes.append((header.round_number, size))
        self._apply_audits(body, renewal.accepted_counts.keys(), renewal.deferred_keys)
        self.named_keys = []
        return renewal.accepted_counts.keys()

    def _get_shard_size(self, round_number: int) -> int:
        """Rounds of earlier protocol versions count with the oldest known size."""
        sizes = (size for first, size in reversed(self.shard_sizes) if first <= round_number)
        return next(sizes, self.shard_sizes[0][1])

    def _apply_audits(
        self, body: RoundBody, accepted_keys: Set[PublicKey], deferred_keys: Set[PublicKey]
    ) -> None:
        """A passed audit gives an active key a slot, and a failed one ends the key's standing."""
        standings = self.standings
        for target in (audit.target for audit in body.audits if audit.is_passed):
            shard = target.shard
            is_full_shard = shard.sequence_count >= self._get_shard_size(target.round_number)
            is_active = shard.worker in accepted_keys or shard.worker in deferred_keys
            if is_full_shard or is_active:
                standing = standings.setdefault(shard.worker, WorkerStanding(0))
                standing.round_count = max(standing.round_count, int(is_active))
                standing.is_vetted |= is_full_shard
        for transfer in body.transfers:
            if transfer.reason is TransferReason.AUDIT_FAILED:
                standings.pop(transfer.key, None)
            elif transfer.key in standings and transfer.reason.is_proof:
                standings[transfer.key].has_vested = True


class Renewal:
    """The standings after a round's updates and idle slots, once `slices` is exhausted.

    It leaves `standings` unchanged, so it can be computed before the round is final.
    """

    def __init__(
        self, standings: dict[str, WorkerStanding], body: RoundBody, *, is_abandoned: bool
    ) -> None:
        self.standings = self._previous_standings = standings  # freeing them is slow
        # The sequence count of each update with credit, unless it is a deferred newcomer's.
        self.accepted_counts: dict[PublicKey, int] = {}
        self.deferred_keys: set[PublicKey] = set()
        self.slices = self._add_round_in_slices(body, is_abandoned)

    def _add_round_in_slices(self, body: RoundBody, is_abandoned: bool) -> Iterator[None]:
        unvetted_count = 0
        for updates in iterate_slices(body.updates):
            yield
            accepted = [
                item
                for item in updates
                if item.credit and (item.deferral_reason is None or item.standing.is_vetted)
            ]
            unvetted_count += len([item for item in accepted if not item.standing.is_vetted])
            self.accepted_counts |= {
                item.commit.key: item.commit.body.sequence_count for item in accepted
            }
            self.deferred_keys.update([item.commit.key for item in updates if item.deferral_reason])
        if body.opening.capacity and not is_abandoned:
            yield from self._renew_slots_in_slices(body.opening, unvetted_count)
            yield from self._record_deliveries_in_slices(body)

    def _renew_slots_in_slices(self, opening: RoundOpening, unvetted_count: int) -> Iterator[None]:
        """An unaudited update may have cost nothing. In a full round, it therefore holds a slot
        only for a key that has just won one with a ticket.
        """
        shard_size = opening.procedure.shard_sequence_count
        limit = opening.parameters.slot_retention_rounds
        is_full = 100 * len(self.accepted_counts) >= FULL_PERCENT * opening.capacity
        is_full |= 100 * unvetted_count >= FULL_PERCENT * opening.newcomer_capacity
        new_counts, self.standings = dict(self.accepted_counts), {}
        # `vet_workers` can add a key between two slices. This renewal is then discarded.
        for keys in iterate_slices(list(self._previous_standings)):
            yield
            for key in keys:
                standing = self._previous_standings[key]
                round_count = standing.round_count - 1
                sequence_count = new_counts.pop(key, 0)
                if sequence_count and (standing.is_vetted or standing.has_vested or not is_full):
                    earned_count = SLOT_ROUNDS_PER_SHARD * sequence_count // shard_size
                    round_count = earned_count + (round_count if round_count > 0 else 0)
                    round_count = round_count if round_count < limit else limit
                if round_count > (-MAX_IDLE_ROUND_COUNT if standing.is_vetted else 0):
                    self.standings[key] = replace(standing, round_count=round_count)
        for key, sequence_count in new_counts.items():
            if round_count := SLOT_ROUNDS_PER_SHARD * sequence_count // shard_size:
                self.standings[key] = WorkerStanding(min(limit, round_count))

    def _record_deliveries_in_slices(self, body: RoundBody) -> Iterator[None]:
        for key, _ in body.idle_slots:
            if standing := self.standings.get(key):
                standing.has_withheld = True
        for updates in iterate_slices(body.updates):
            yield
            for update in updates:
                if standing := self.standings.get(update.commit.key):
                    standing.has_withheld = update.reveal is None
                    if update.reveal:
                        reason = update.deferral_reason
                        standing.is_flagged = reason is not None and reason.is_failed_test
