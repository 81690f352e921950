"""Admission: the slots of established keys, and a draw of hashcash tickets for the others."""

import heapq
import itertools
from collections.abc import Collection

from hearthline.protocol.crypto import PublicKey, Seed, hash_tagged
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.ledger.vesting import (
    MAX_BACKLOG_ACCOUNT_COUNT,
)
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import RoundOpening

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


def count_open_slots(opening: RoundOpening, established_count: int, pool: PoolState) -> int:
    """Return the slots for keys that are not established.

    Every key that earns once needs an account until its audit, so the ledger must have room too.
    """
    count = opening.capacity - established_count
    return min(count, opening.capacity + MAX_BACKLOG_ACCOUNT_COUNT - len(pool.vesting.accounts))


class Admission:
    """One round's slots.

    A key's chance in the draw is proportional to its work, not to its speed. Of N tickets for S
    slots, only about S * ln(N / S) ever hold one, and the others need no log entry.
    """

    def __init__(
        self, opening: RoundOpening, established_workers: Collection[PublicKey], pool: PoolState
    ) -> None:
        self.is_draw_closed = False
        self._opening = opening
        self._slot_holders = set(established_workers)
        self._open_slot_count = count_open_slots(opening, len(self._slot_holders), pool)
        self._tickets: dict[PublicKey, int] = {}  # of the keys that would win the draw now
        self._heap: list[tuple[int, PublicKey]] = []  # negated, so the worst ticket is first
        self._cutoff_bits = 0  # of the last ticket that a better one displaced

    @property
    def ticket_bits(self) -> int:
        """The difficulty that a ticket needs now to be sure of entering the draw."""
        if self._tickets and len(self._tickets) >= self._open_slot_count:
            return _TICKET_BIT_COUNT - self._heap[0][0].bit_length() + 1
        return self._opening.ticket_bits

    @property
    def next_ticket_bits(self) -> int:
        """The next round's difficulty: half the work that this round's slots cost."""
        return max(self._opening.ticket_bits, self._cutoff_bits) - 1

    def has_slot(self, worker: PublicKey) -> bool:
        """Return whether `worker` may commit."""
        return worker in self._slot_holders

    def has_better_ticket(self, worker: PublicKey, nonce: int) -> bool:
        """Return whether `worker` is in the draw with a ticket at least as good as `nonce`'s."""
        return worker in self._tickets and self._tickets[worker] <= self._hash_ticket(worker, nonce)

    def check_ticket(self, worker: PublicKey, nonce: int) -> Refusal | None:
        """Return why the ticket gets no slot and does not enter the draw, if so."""
        opening, ticket = self._opening, self._hash_ticket(worker, nonce)
        if not opening.capacity:
            return Refusal(ErrorCode.POOL_STOPPED, f"round {opening.round_number} only audits")
        if self._open_slot_count <= 0:
            return Refusal(ErrorCode.POOL_FULL, f"round {opening.round_number} has no open slot")
        if _TICKET_BIT_COUNT - ticket.bit_length() < opening.ticket_bits:
            return Refusal(
                ErrorCode.TICKET_TOO_WEAK,
                f"the ticket needs {opening.ticket_bits} leading zero bits",
            )
        if len(self._tickets) >= self._open_slot_count and ticket > -self._heap[0][0]:
            return Refusal(
                ErrorCode.POOL_FULL,
                f"better tickets hold all {self._open_slot_count} open slots; one with "
                f"{self.ticket_bits} leading zero bits would enter the draw",
            )
        return None

    def add_ticket(self, worker: PublicKey, nonce: int) -> None:
        """Record a ticket that `check_ticket` passed. After the draw, it gets a slot at once."""
        if self.is_draw_closed:
            self._grant_slots([worker])
            return
        self._tickets[worker] = self._hash_ticket(worker, nonce)
        heapq.heappush(self._heap, (-self._tickets[worker], worker))
        if len(self._tickets) > self._open_slot_count:
            displaced_ticket = self._tickets.pop(self._heap[0][1])
            self._cutoff_bits = _TICKET_BIT_COUNT - displaced_ticket.bit_length()
        while self._tickets.get(self._heap[0][1]) != -self._heap[0][0]:  # displaced or improved
            heapq.heappop(self._heap)

    def close_draw(self) -> None:
        """Give a slot to every ticket in the draw."""
        self.is_draw_closed = True
        self._grant_slots(self._tickets)
        self._tickets, self._heap = {}, []

    def _grant_slots(self, workers: Collection[PublicKey]) -> None:
        self._slot_holders.update(workers)
        self._open_slot_count -= len(workers)

    def _hash_ticket(self, worker: PublicKey, nonce: int) -> int:
        return compute_ticket(self._opening.public_seed, worker, nonce)
