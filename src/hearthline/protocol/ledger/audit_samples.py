"""Which updates of an account its audits replay, and how many auditors must agree."""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from hearthline.protocol.crypto import Seed
from hearthline.protocol.ledger.pending import (
    PendingAccount,
)
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.tranches import DRAW_LIMIT, Tranche
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.sampling import draw_exponentials, draw_integers

SAMPLE_COUNT = 2  # one for the audit of an amount, and one for its held half
# An audit needs only `audit_size` auditors if a failure would forfeit a held amount of at least
# 1 / MAX_COLLATERAL_RATIO of the audited one, which far exceeds what colluding auditors can win.
MAX_COLLATERAL_RATIO = 4

Draws = tuple[int, int, float]  # for both samples of a tranche, and for its parts


def get_auditor_count(parameters: Parameters, amount: int, collateral: int) -> int:
    """Return the matching replays that vest `amount`, if a failure also forfeits `collateral`."""
    has_collateral = collateral * MAX_COLLATERAL_RATIO >= max(1, amount)
    return parameters.audit_size if has_collateral else parameters.first_audit_size


def attach_draws(
    awards: Sequence[Award], seed: Seed, *labels: str
) -> Iterator[tuple[Award, Draws]]:
    """Pair each of `awards` with the secret draws that `build_credited_account` needs."""
    draws = draw_integers(seed, SAMPLE_COUNT * len(awards), DRAW_LIMIT, *labels)
    columns = draws.reshape(-1, SAMPLE_COUNT).T.tolist()
    columns.append(draw_exponentials(seed, len(awards), "parts", *labels).tolist())
    return zip(awards, zip(*columns, strict=True), strict=True)


def build_credited_account(
    account: PendingAccount, round_number: int, award: Award, draws: Draws, award_count: int
) -> PendingAccount:
    """Return a copy of `account` with `award` in its unaudited tranche.

    The samples are drawn by weighted reservoir sampling.
    """
    target, amount = award.target, award.amount
    if (old := account.unaudited) is None:
        tranche = Tranche(0, round_number, 0, [target] * SAMPLE_COUNT)
    else:
        tranche = Tranche(
            old.amount, old.first_round, old.award_count, old.samples[:], old.parts[:]
        )
    first_draw, second_draw, part_draw = draws
    tranche.add_part(target, amount, part_draw)
    tranche.amount = total = tranche.amount + amount
    tranche.award_count += award_count
    if amount and first_draw % total < amount:
        tranche.samples[0] = target
    if amount and second_draw % total < amount:
        tranche.samples[1] = target
    return replace(account, unaudited=tranche)
