"""Admission: the slots of established keys, and a draw of hashcash tickets for the others."""

import heapq
import itertools

from hearthline.protocol.crypto import PublicKey, Seed, hash_tagged
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.ledger.backlog import MAX_BACKLOG_ACCOUNT_COUNT
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import RoundOpening, Status
from hearthline.protocol.scoring.decisions import Standing

MIN_CUTOFF_MS = 5000  # or a quarter of the commit window, however early the draw is
RESERVATION_RETRY_MS = 2000  # within which a worker repeats a reservation that has failed
_TICKET_BIT_COUNT = 256


def compute_ticket(public_seed: Seed, worker: PublicKey, nonce: int) -> int:
    """Return the ticket's hash. The lowest ones win the draw."""
    return int(hash_tagged("ticket", public_seed, worker, nonce), 16)


def count_ticket_bits(public_seed: Seed, worker: PublicKey, nonce: int) -> int:
    """Return the number of leading zero bits in the ticket's hash."""
    return _TICKET_BIT_COUNT - compute_ticket(public_seed, worker, nonce).bit_length()


def solve_ticket(public_seed: Seed, worker: PublicKey, bits: int, start_nonce: int = 0) -> int:
    """Return the first nonce from `start_nonce` whose ticket has `bits` leading zero bits."""
    nonces = itertools.count(start_nonce)
    return next(nonce for nonce in nonces if count_ticket_bits(public_seed, worker, nonce) >= bits)


def compute_cutoff_ms(parameters: Parameters) -> int:
    """Return the time after an opening within which an established key must reserve its slot."""
    window_ms = parameters.commit_window_ms
    return max(window_ms * parameters.draw_percent // 100, min(MIN_CUTOFF_MS, window_ms // 4))


def estimate_cutoff_time_ms(opening: RoundOpening, status: Status) -> int:
    """Return the pool time by which a reservation must arrive. An outage can move the draw."""
    opened_ms = opening.deadlines.commit_deadline_ms - opening.parameters.commit_window_ms
    return max(opened_ms + compute_cutoff_ms(opening.parameters), status.draw_deadline_ms)


def compute_backlog_limit_ms(parameters: Parameters) -> int:
    """Return for how long the draw and the cutoff may wait for reservations that were in time."""
    return max(0, parameters.commit_window_ms - compute_cutoff_ms(parameters)) // 2


class Admission:
    """One round's slots. Until the cutoff, one is held for each established key.

    A key's chance in the draw is proportional to its work, not to its speed. Of N tickets for S
    slots, only about S * ln(N / S) ever hold one, and the others need no log entry.
    """

    def __init__(self, opening: RoundOpening, pool: PoolState) -> None:
        self.is_draw_closed = False
        self.is_cutoff_over = False
        self.standings: dict[PublicKey, Standing] = {}  # of the keys that have a slot
        self.established_keys = pool.established.select_slot_holders(opening)
        self._opening = opening
        self._established = pool.established
        self._reference_keys = set(opening.parameters.reference_workers)
        self._unvetted_count = 0  # of `standings`
        # Established keys without a slot. Those of reference workers stay held after the cutoff.
        self._held_keys = self.established_keys - self._reference_keys
        self._held_unvetted_keys = self._held_keys - pool.established.list_vetted_keys()
        self._held_references = self.established_keys & self._reference_keys
        # Every key that earns once needs an account until its audit, so the ledger must have room.
        account_count = len(pool.vesting.accounts)
        self._ledger_room = opening.capacity + MAX_BACKLOG_ACCOUNT_COUNT - account_count
        self._tickets: dict[PublicKey, int] = {}  # of the keys that would win the draw now
        self._heap: list[tuple[int, PublicKey]] = []  # negated, so the worst ticket is first
        self._displaced_bits = 0  # of the last ticket that lost its slot

    @property
    def ticket_bits(self) -> int:
        """The difficulty that a ticket needs now to be sure of entering the draw."""
        if self._tickets and len(self._tickets) >= self._count_open_slots():
            return _TICKET_BIT_COUNT - self._heap[0][0].bit_length() + 1
        return self._opening.ticket_bits

    @property
    def is_full(self) -> bool:
        """Whether no slot is left for a further ticket."""
        return self._count_open_slots() <= len(self._tickets)

    @property
    def has_held_slots(self) -> bool:
        """Whether a key whose slot ends at the cutoff has not reserved yet."""
        return bool(self._held_keys)

    @property
    def next_ticket_bits(self) -> int:
        """The next round's difficulty: half the work that this round's slots cost."""
        return max(self._opening.ticket_bits, self._displaced_bits) - 1

    def has_slot(self, worker: PublicKey) -> bool:
        """Return whether `worker` may commit."""
        return worker in self.standings

    def has_better_ticket(self, worker: PublicKey, nonce: int) -> bool:
        """Return whether `worker` is in the draw with a ticket at least as good as `nonce`'s."""
        return worker in self._tickets and self._tickets[worker] <= self._hash_ticket(worker, nonce)

    def check_reservation(self, worker: PublicKey, nonce: int) -> Refusal | None:
        """Return why the reservation gets no slot and does not enter the draw, if so."""
        opening = self._opening
        if not opening.capacity:
            return Refusal(ErrorCode.POOL_STOPPED, f"round {opening.round_number} only audits")
        if self._needs_no_ticket(worker):
            return None
        ticket, slot_count = self._hash_ticket(worker, nonce), self._count_open_slots()
        if slot_count <= 0:
            return Refusal(ErrorCode.POOL_FULL, f"round {opening.round_number} has no open slot")
        if _TICKET_BIT_COUNT - ticket.bit_length() < opening.ticket_bits:
            return Refusal(
                ErrorCode.TICKET_TOO_WEAK,
                f"the ticket needs {opening.ticket_bits} leading zero bits",
            )
        if len(self._tickets) >= slot_count and ticket > -self._heap[0][0]:
            return Refusal(
                ErrorCode.POOL_FULL,
                f"better tickets hold all {slot_count} open slots; one with "
                f"{self.ticket_bits} leading zero bits would enter the draw",
            )
        return None

    def add_reservation(self, worker: PublicKey, nonce: int) -> None:
        """Record a reservation that `check_reservation` passed."""
        if self._needs_no_ticket(worker):
            self._tickets.pop(worker, None)
            self._grant_slot(worker)
        else:
            self._tickets[worker] = self._hash_ticket(worker, nonce)
            heapq.heappush(self._heap, (-self._tickets[worker], worker))
        self._advance_draw()

    def close_draw(self) -> None:
        """Let the tickets win as soon as they need no slot that is still held."""
        self.is_draw_closed = True
        self._advance_draw()

    def end_cutoff(self) -> None:
        """Give the held slots that are still free to the tickets. A later slot is not eligible."""
        self._held_keys, self._held_unvetted_keys = set(), set()
        self.close_draw()
        self.is_cutoff_over = True

    def _needs_no_ticket(self, worker: PublicKey) -> bool:
        if worker in self._held_keys or worker in self._held_references:
            return True
        is_vetted = self._established.get_standing(worker).is_vetted
        if not (is_vetted or worker in self.established_keys):
            return False
        total_count, unvetted_count = self._count_free_slots()
        if not self.is_cutoff_over:  # the key was vetted after the opening, or lost its claim
            return total_count - len(self._held_keys) > self._opening.capacity // 2
        return total_count > 0 and (is_vetted or unvetted_count > 0)

    def _count_free_slots(self) -> tuple[int, int]:
        """Return the slots that no key has, in all and for unvetted keys."""
        opening = self._opening
        total_count = opening.capacity - len(self.standings) - len(self._held_references)
        return total_count, opening.newcomer_capacity - self._unvetted_count

    def _count_open_slots(self) -> int:
        return min(*self._count_free_slots(), self._ledger_room)

    def _advance_draw(self) -> None:
        tickets, heap, slot_count = self._tickets, self._heap, max(0, self._count_open_slots())
        while heap and (tickets.get(heap[0][1]) != -heap[0][0] or len(tickets) > slot_count):
            negated_ticket, worker = heapq.heappop(heap)
            if tickets.get(worker) == -negated_ticket:  # else it was improved, or got a slot
                self._displaced_bits = _TICKET_BIT_COUNT - tickets.pop(worker).bit_length()
        total_count, unvetted_count = self._count_free_slots()
        total_count -= len(self._held_keys)
        unvetted_count -= len(self._held_unvetted_keys)
        if self.is_draw_closed and len(tickets) <= min(total_count, unvetted_count):
            self._ledger_room -= len(tickets)
            self._tickets, self._heap = {}, []
            for worker in tickets:
                self._grant_slot(worker)

    def _grant_slot(self, worker: PublicKey) -> None:
        standing = self._established.get_standing(worker, is_late=self.is_cutoff_over)
        standing = Standing.REFERENCE if worker in self._reference_keys else standing
        self.standings[worker] = standing
        self._unvetted_count += not standing.is_vetted
        for keys in (self._held_keys, self._held_unvetted_keys, self._held_references):
            keys.discard(worker)

    def _hash_ticket(self, worker: PublicKey, nonce: int) -> int:
        return compute_ticket(self._opening.public_seed, worker, nonce)
