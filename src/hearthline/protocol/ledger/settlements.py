"""Settlements: payments of vested rewards, with Merkle proofs."""

from collections.abc import Sequence
from typing import ClassVar, Literal

import msgspec

from hearthline.protocol.crypto import (
    Digest,
    PublicKey,
    Signable,
    Signature,
    Signed,
    encode_tagged,
    is_signature_valid,
)
from hearthline.protocol.merkle import MerkleTree, hash_leaf, is_proof_valid

PaymentRow = tuple[PublicKey, str | None, int]  # key, address and amount


class Payment(msgspec.Struct, frozen=True, gc=False):
    """The amount for one key in a settlement, with the Merkle proof of leaf `index`."""

    index: int
    key: PublicKey
    address: str | None  # None only in an export of a range, or the record of one
    amount: int
    proof: tuple[Digest, ...]


class Settlement(msgspec.Struct, frozen=True, kw_only=True):
    """What vested in rounds `first_round` to `last_round`. Equal ranges give equal bytes."""

    format_version: Literal[1, 2] = 1
    pool_id: Digest
    first_round: int
    last_round: int
    total_amount: int
    payment_count: int
    root: Digest
    payments: list[Payment]  # sorted by key; amounts are positive

    @property
    def rows(self) -> list[PaymentRow]:
        """The payments without their proofs."""
        return [(payment.key, payment.address, payment.amount) for payment in self.payments]


class RecordedSettlement(Settlement, frozen=True, kw_only=True):
    """What had vested by `last_round` and no earlier settlement paid, for keys with an address.

    `first_round` follows the previous settlement's last round, so it can exceed `last_round`.
    """

    format_version: Literal[1, 2] = 2
    number: int
    carried_amount: int  # of keys without a valid address; a later settlement pays it
    is_paid: bool  # it only records what the operator had paid from exports of ranges
    signature: Signature  # of `summary`, by the pool key
    reward_unit: str | msgspec.UnsetType = msgspec.UNSET  # if the pool had one at that time

    @property
    def covers_lost_exports(self) -> bool:
        """Whether it stands for exports of rounds that a restore had lost, with their addresses."""
        has_address = any(payment.address for payment in self.payments)
        return self.is_paid and not has_address and not self.carried_amount

    @property
    def summary(self) -> "SettlementSummary":
        """What the pool has signed."""
        return summarize_settlement(
            self, self.number, self.carried_amount, self.is_paid, self.reward_unit
        )


class SettlementSummary(Signable, frozen=True):
    """The totals of a recorded settlement."""

    domain: ClassVar[str] = "settlement"
    number: int
    first_round: int
    last_round: int
    total_amount: int
    payment_count: int
    carried_amount: int
    is_paid: bool
    root: Digest
    reward_unit: str | msgspec.UnsetType = msgspec.UNSET


class SettlementHistory(msgspec.Struct, frozen=True):
    """The recorded settlements in order, and the totals of all keys at final round `last_round`."""

    settlements: list[SettlementSummary]
    is_complete: bool  # False from a restore, which may have lost some, until the next settlement
    last_round: int
    payable_amount: int  # vested and unpaid, of keys with a valid address
    carried_amount: int  # vested and unpaid, of keys without one
    pending_amount: int
    forfeited_amount: int
    refused_amount: int = 0  # the part of `carried_amount` whose addresses the pattern refuses
    reward_unit: str = ""


def build_settlement(
    pool_id: Digest, first_round: int, last_round: int, rows: Sequence[PaymentRow]
) -> Settlement:
    """Return the settlement of `rows`, which are sorted by key."""
    tree = MerkleTree([_hash_payment(pool_id, first_round, last_round, *row) for row in rows])
    return Settlement(
        pool_id=pool_id,
        first_round=first_round,
        last_round=last_round,
        total_amount=sum(amount for _, _, amount in rows),
        payment_count=len(rows),
        root=tree.root,
        payments=[Payment(index, *row, tree.get_proof(index)) for index, row in enumerate(rows)],
    )


def summarize_settlement(
    settlement: Settlement,
    number: int,
    carried_amount: int,
    is_paid: bool,
    reward_unit: str | msgspec.UnsetType = msgspec.UNSET,
) -> SettlementSummary:
    """Return what the pool signs when it records `settlement` as `number`."""
    rounds = (settlement.first_round, settlement.last_round)
    totals = (settlement.total_amount, settlement.payment_count)
    return SettlementSummary(
        number, *rounds, *totals, carried_amount, is_paid, settlement.root, reward_unit
    )


def is_settlement_authentic(
    settlement: RecordedSettlement, pool_id: Digest, pool_key: PublicKey
) -> bool:
    """Return whether the pool signed exactly the payments, totals and proofs of `settlement`."""
    expected = build_settlement(
        pool_id, settlement.first_round, settlement.last_round, settlement.rows
    )
    details = (
        settlement.number,
        settlement.carried_amount,
        settlement.is_paid,
        settlement.reward_unit,
    )
    summary = settlement.summary
    return (
        (settlement.pool_id, settlement.payments) == (pool_id, expected.payments)
        and summary == summarize_settlement(expected, *details)
        and is_signature_valid(pool_id, Signed(summary, pool_key, settlement.signature))
    )


def is_payment_valid(settlement: Settlement, payment: Payment) -> bool:
    """Return whether the proof of `payment` leads to the root of `settlement`."""
    scope = (settlement.pool_id, settlement.first_round, settlement.last_round)
    leaf = _hash_payment(*scope, payment.key, payment.address, payment.amount)
    return is_proof_valid(
        settlement.root, leaf, payment.index, settlement.payment_count, payment.proof
    )


def _hash_payment(*fields: object) -> Digest:
    return hash_leaf(encode_tagged("payment", *fields))
