"""Pending amounts, with the samples from which their audits are drawn."""

import bisect

import msgspec

from hearthline.protocol.committees.records import AuditTarget

DRAW_LIMIT = 2**63  # draws are uniform below this


class TranchePart(msgspec.Struct, array_like=True, gc=False):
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
        parts = self.parts
        index = bisect.bisect_right(parts, target.round_number, key=lambda part: part.round_number)
        parts.insert(index, new_part := TranchePart(target.round_number, amount, None))
        total_amount = sum(part.amount for part in parts[index + 1 :])
        replaced = next((part.sample for part in parts[index:] if part.sample), None)
        for part in parts[index::-1]:
            total_amount += part.amount
            if draw * total_amount >= amount * DRAW_LIMIT:  # then also for every longer suffix
                if part is new_part:
                    return
                part.sample = part.sample or replaced
                break
            replaced, part.sample = part.sample or replaced, None
        new_part.sample = target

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
