"""Accounts: the public views of the reward ledger."""

import msgspec

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.ledger.transfers import Transfer
from hearthline.protocol.messages import PayoutAddress
from hearthline.protocol.records import Stake


class LedgerEntry(msgspec.Struct, frozen=True):
    """What one key earned and lost in one final round."""

    round_number: int
    worker_reward: int  # with refunds and released pay; pending until a transfer settles it
    validator_reward: int
    slashed: int  # taken from the stake, never from the balance
    vested: int  # `validator_reward`, and this or earlier rounds' worker rewards
    forfeited: int
    transfers: tuple[Transfer, ...] = ()  # why worker rewards vested or were forfeited


class Account(msgspec.Struct, frozen=True, kw_only=True):
    """One key's totals up to the final round `last_round`. An unknown key has no entries."""

    key: PublicKey
    last_round: int
    balance: int  # `pending` plus `vested`; a settlement does not reduce it
    pending: int  # awaits an audit
    vested: int
    forfeited: int
    paid: int  # by the settlements that the ledger has recorded
    payout_address: PayoutAddress | None  # None also after a restore has revoked it
    address_sequence_number: int | None  # the next `PayoutAddress` needs a higher one
    stake: Stake | None
    entries: list[LedgerEntry]  # the latest ones, newest first
    is_address_refused: bool = False  # by the current `payout_address_pattern`, so it is not paid
    deferred: int = 0  # becomes a reward if its audit passes; not part of `balance`
    is_vetted: bool = False  # its updates can be merged without a replay
    reward_unit: str = ""  # of all amounts


class Balance(msgspec.Struct, frozen=True, gc=False):
    """The totals of one key, as in its `Account`."""

    key: PublicKey
    balance: int
    pending: int
    vested: int
    forfeited: int
    paid: int
