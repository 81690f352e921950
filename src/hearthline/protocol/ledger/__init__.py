"""Awards, vesting, accounts and settlements."""

from hearthline.protocol.ledger.settlements import (
    Payment,
    RecordedSettlement,
    Settlement,
    is_payment_valid,
    is_settlement_authentic,
)

__all__ = [
    "Payment",
    "RecordedSettlement",
    "Settlement",
    "is_payment_valid",
    "is_settlement_authentic",
]
