"""What the records show of one key's tranches. They omit the round in which an audit opened."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from hearthline.protocol.ledger.audit_samples import get_auditor_count
from hearthline.protocol.ledger.transfers import Transfer
from hearthline.protocol.ledger.vesting import RETRY_BACKOFF_FACTOR
from hearthline.protocol.parameters import Parameters


class RecordedAward(NamedTuple):
    """An award or refund that became pending in round `round_number`."""

    round_number: int
    amount: int
    is_refund: bool = False


@dataclass(slots=True)
class TrancheBounds:
    """The awards of a key that may be unaudited. The rest of its pending amount is held."""

    separate_amounts: dict[int, int] = field(default_factory=dict)  # by round; each has its audit
    awards: list[RecordedAward] = field(default_factory=list)  # of the shared account
    start_indexes: set[int] = field(default_factory=lambda: {0})  # where those may begin
    release_round: int = 0  # of the last passed audit
    is_waived: bool = False  # since then, which hides the tranches' amounts
    # Since then too: the round in which a separate account or a claim passed, by audited round.
    other_pass_rounds: dict[int, int] = field(default_factory=dict)

    def may_have_sample(self, audited_round: int, draw_round: int) -> bool:
        """Return whether an audit that started in `draw_round` can replay `audited_round`."""
        if audited_round in self.separate_amounts:
            return True
        awards = [award for award in self.awards if award.round_number < draw_round]
        is_covered = audited_round < self.release_round or _covers_round(awards, audited_round)
        previous_round = max(self.release_round, self.other_pass_rounds.get(audited_round, 0))
        return is_covered and draw_round > previous_round

    def apply_pass(
        self,
        round_number: int,
        draw_round: int,
        parameters: Parameters,
        pending: int,
        transfer: Transfer,
    ) -> int | None:
        """Return the fewest auditors whose pass makes `transfer` from `pending`, if any does.

        The audit covers only awards from before `draw_round`.
        """
        awards, vested, audited_round = self.awards, transfer.vested, transfer.audited_round
        if not self.may_have_sample(audited_round, draw_round):
            return None
        if amount := self.separate_amounts.pop(audited_round, 0):
            self.other_pass_rounds[audited_round] = round_number
            return parameters.first_audit_size if vested == amount else None
        pending -= sum(self.separate_amounts.values())
        totals = [0, *itertools.accumulate(award.amount for award in awards)]
        first_end, last_end = (
            sum(award.round_number <= number for award in awards)
            for number in (self.release_round, draw_round - 1)
        )
        ends, matches = range(first_end, last_end + 1), set()
        for start, end in itertools.product(self.start_indexes, ends):
            held, amount = pending - totals[-1] + totals[start], totals[end] - totals[start]
            is_held = held > 0 and audited_round < self.release_round
            is_sampled = start <= end and (
                is_held or _covers_round(awards[start:end], audited_round)
            )
            if is_sampled and vested in _list_vested_amounts(awards[start:end], amount, held):
                amounts = (amount, held) if amount else (held, 0)
                matches.add((end, get_auditor_count(parameters, *amounts)))
        if self.is_waived:
            count = min(parameters.audit_size, parameters.first_audit_size)
            matches = {(end, count) for end in ends if vested <= pending - totals[-1] + totals[end]}
        starts = {end for end, _ in matches} or {first_end, *ends}
        self.awards, self.start_indexes = awards[min(starts) :], {i - min(starts) for i in starts}
        self.release_round, self.is_waived = round_number, False
        self.other_pass_rounds.clear()
        return min((count for _, count in matches), default=None)

    def apply_waiver(self, audited_round: int) -> None:
        """Record that the audit of the update of `audited_round` was waived."""
        if not self.separate_amounts.pop(audited_round, 0):
            self.is_waived = True

    def sum_unaudited(self, after_round: int) -> int:
        """Return the awards of rounds after `after_round` that no audit can have released."""
        awards = (item for item in self.awards[max(self.start_indexes) :] if not item.is_refund)
        amounts = [*self.separate_amounts.items(), *(award[:2] for award in awards)]
        return sum(amount for number, amount in amounts if number > after_round)

    def may_await_audit(self, last_round: int) -> bool:
        """Return whether the next audit can be of a tranche from `last_round` or earlier."""
        numbers = [self.release_round, *(award.round_number for award in self.awards[:1])]
        return any(0 < number <= last_round for number in (*numbers, *self.separate_amounts))

    def must_await_audit(self, last_round: int, round_number: int) -> bool:
        """Return whether that is certain, and the audit is too recent to have stalled twice."""
        recent_round = round_number - RETRY_BACKOFF_FACTOR
        if any(recent_round <= number <= last_round for number in self.separate_amounts):
            return True
        if self.is_waived or (start := max(self.start_indexes)) == len(self.awards):
            return False
        first_stall_round = (self.release_round or self.awards[0].round_number) + 1
        is_recent = round_number < first_stall_round + RETRY_BACKOFF_FACTOR
        return is_recent and self.awards[start].round_number <= last_round


def _covers_round(awards: list[RecordedAward], audited_round: int) -> bool:
    """Return whether a sample of `awards` can be of `audited_round`. A refund's is any earlier."""
    return any(
        audited_round <= item.round_number if item.is_refund else audited_round == item.round_number
        for item in awards
    )


def _list_vested_amounts(awards: list[RecordedAward], amount: int, held: int) -> Iterator[int]:
    """Yield what a passed audit of `awards`, whose sum is `amount`, can vest."""
    is_single = len(awards) == 1 and not awards[0].is_refund
    if held >= 0 and held + amount:
        if is_single:
            yield held + amount
        if held or not is_single:
            yield held + amount - amount // 2
