"""Pending amounts, with the samples from which their audits are drawn."""

import msgspec

from hearthline.protocol.committees.records import AuditTarget

DRAW_LIMIT = 2**63  # draws are uniform below this


class TranchePart(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One award of a tranche. A refund belongs to the round of its sample."""

    round_number: int
    amount: int
    sample: AuditTarget | None  # of this and all later parts; None: that of the next part


class Tranche(msgspec.Struct, array_like=True, gc=False):
    """A pending amount, with independent samples of the updates that earned it."""

    amount: int
    first_round: int
    award_count: int
    samples: list[AuditTarget]
    parts: list[TranchePart] = []  # by round, for waivers; about ln(n) of n parts hold a sample

    def add_part(self, target: AuditTarget, amount: int, draw: int) -> None:
        """Insert an award, and sample it for each suffix of `parts` in proportion to `amount`."""
        parts, total_amount, replaced = self.parts, amount, None
        index, limit = len(parts), amount * DRAW_LIMIT
        while index and parts[index - 1].round_number > target.round_number:
            index -= 1
            total_amount += parts[index].amount
            replaced = parts[index].sample or replaced
        is_sampled = draw * total_amount < limit  # if not, then neither for a longer suffix
        parts.insert(
            index, TranchePart(target.round_number, amount, target if is_sampled else None)
        )
        while is_sampled and index:
            index -= 1
            part = parts[index]
            total_amount += part.amount
            is_sampled = draw * total_amount < limit
            replaced = part.sample or replaced
            parts[index] = TranchePart(
                part.round_number, part.amount, None if is_sampled else replaced
            )

    def select_later_rounds(self, last_round: int) -> "Tranche | None":
        """Return the share of the rounds after `last_round`, if there is any."""
        parts = [part for part in self.parts if part.round_number > last_round]
        if len(parts) in (0, len(self.parts)):
            return self if parts else None
        later_amount = sum(part.amount for part in parts)
        amount = -(-self.amount * later_amount // sum(part.amount for part in self.parts))
        samples = [next(part.sample for part in parts if part.sample)]
        samples += [target for target in self.samples[1:] if target.round_number > last_round]
        return Tranche(amount, self.first_round, self.award_count, samples, parts)
