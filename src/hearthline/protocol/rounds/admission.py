"""Admission of commitments: hashcash tickets and reserved slots."""

import itertools

from hearthline.protocol.crypto import PublicKey, Seed, hash_tagged
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.parameters import Parameters


def count_ticket_bits(shard_seed: Seed, worker: PublicKey, nonce: int) -> int:
    """Return the number of leading zero bits in the ticket's hash."""
    return 256 - int(hash_tagged("ticket", shard_seed, worker, nonce), 16).bit_length()


def solve_ticket(shard_seed: Seed, worker: PublicKey, bits: int) -> int:
    """Return the lowest nonce whose ticket has at least `bits` leading zero bits."""
    return next(n for n in itertools.count() if count_ticket_bits(shard_seed, worker, n) >= bits)


class Admission:
    """One round's slots. Reference workers and recently paid keys need no ticket."""

    def __init__(
        self, parameters: Parameters, shard_seed: Seed, paid_workers: list[PublicKey]
    ) -> None:
        reserved_limit = parameters.max_workers * parameters.reserved_percent // 100
        self._reserved = {*parameters.reference_workers, *paid_workers[:reserved_limit]}
        self._open_slot_count = max(0, parameters.max_workers - len(self._reserved))
        self._used_slot_count = 0
        self._parameters = parameters
        self._shard_seed = shard_seed

    @property
    def ticket_bits(self) -> int:
        """The difficulty: zero until half of the open slots are used, then rising linearly."""
        excess = max(0, 2 * self._used_slot_count - self._open_slot_count)
        return self._parameters.max_ticket_bits * excess // max(1, self._open_slot_count)

    def check_worker(self, worker: PublicKey, nonce: int) -> Refusal | None:
        """Return why `worker` cannot have a slot, if it cannot."""
        if worker in self._reserved:
            return None
        if self._used_slot_count >= self._open_slot_count:
            return Refusal(
                ErrorCode.POOL_FULL,
                f"all {self._parameters.max_workers} slots (max_workers) are used or reserved",
            )
        bits = self.ticket_bits
        if bits and count_ticket_bits(self._shard_seed, worker, nonce) < bits:
            return Refusal(ErrorCode.TICKET_TOO_WEAK, f"the ticket needs {bits} leading zero bits")
        return None

    def admit_worker(self, worker: PublicKey) -> None:
        """Give `worker` a slot."""
        self._used_slot_count += worker not in self._reserved
