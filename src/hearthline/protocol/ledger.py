"""Accounts and settlements: the public views of the reward ledger."""

from typing import Literal

import msgspec

from hearthline.protocol.crypto import Digest, PublicKey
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
    payout_address: PayoutAddress | None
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
    root: Digest
    payments: list[Payment]  # sorted by key; amounts are positive
