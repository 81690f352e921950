"""Accounts and settlements: the public views of the reward ledger."""

from collections.abc import Sequence
from typing import Literal

import msgspec

from hearthline.protocol.crypto import Digest, PublicKey, encode_tagged
from hearthline.protocol.merkle import MerkleTree, hash_leaf, is_proof_valid
from hearthline.protocol.messages import PayoutAddress
from hearthline.protocol.records import Stake


class LedgerEntry(msgspec.Struct, frozen=True, gc=False):
    """What one key earned and lost in one final round in which it took part."""

    round_number: int
    worker_reward: int
    validator_reward: int
    slashed: int  # taken from the stake, never from the balance


class Account(msgspec.Struct, frozen=True):
    """One key's totals up to the final round `last_round`. An unknown key has a zero balance."""

    key: PublicKey
    last_round: int
    balance: int  # the sum of all rewards; a settlement does not reduce it
    payout_address: PayoutAddress | None  # None also after a restore has revoked it
    address_sequence_number: int | None  # the next `PayoutAddress` needs a higher one
    stake: Stake | None
    entries: list[LedgerEntry]  # from the latest final rounds, newest first


class Balance(msgspec.Struct, frozen=True, gc=False):
    """The sum of all rewards of one key."""

    key: PublicKey
    balance: int


class Payment(msgspec.Struct, frozen=True, gc=False):
    """The rewards of one key in a settlement, with the Merkle proof of leaf `index`."""

    index: int
    key: PublicKey
    address: str | None  # the payout address when the settlement's last round became final
    amount: int
    proof: tuple[Digest, ...]


class Settlement(msgspec.Struct, frozen=True, kw_only=True):
    """The rewards of rounds `first_round` to `last_round`. Equal ranges give equal bytes."""

    format_version: Literal[1] = 1
    pool_id: Digest
    first_round: int
    last_round: int
    total_amount: int
    payment_count: int
    root: Digest
    payments: list[Payment]  # sorted by key; amounts are positive


def build_settlement(
    pool_id: Digest,
    first_round: int,
    last_round: int,
    rows: Sequence[tuple[PublicKey, str | None, int]],
) -> Settlement:
    """Return the settlement of `rows` of (key, address, amount), which are sorted by key."""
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


def is_payment_valid(settlement: Settlement, payment: Payment) -> bool:
    """Return whether the proof of `payment` leads to the root of `settlement`."""
    scope = (settlement.pool_id, settlement.first_round, settlement.last_round)
    leaf = _hash_payment(*scope, payment.key, payment.address, payment.amount)
    return is_proof_valid(
        settlement.root, leaf, payment.index, settlement.payment_count, payment.proof
    )


def _hash_payment(*fields: object) -> Digest:
    return hash_leaf(encode_tagged("payment", *fields))
