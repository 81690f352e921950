"""Pending amounts, with the samples from which their audits are drawn."""

from typing import Self

import msgspec
from msgspec.structs import replace

from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.shards import Shard

DRAW_LIMIT = 2**63  # draws are uniform below this


class Sample(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An `AuditTarget` of a known key, in 170 instead of 270 bytes of a checkpoint."""

    round_number: int
    seed: bytes
    sequence_count: int
    sketch: bytes

    @classmethod
    def from_target(cls, target: AuditTarget) -> Self:
        """Return `target` without its key."""
        shard = target.shard
        seed = bytes.fromhex(shard.seed)
        return cls(target.round_number, seed, shard.sequence_count, target.sketch)

    def build_target(self, key: PublicKey) -> AuditTarget:
        """Return the update of `key` that this sample names."""
        shard = Shard(key, self.seed.hex(), self.sequence_count)
        return AuditTarget(self.round_number, shard, self.sketch)


class TranchePart(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Awards of rounds up to `round_number`. A refund belongs to the round of its sample."""

    round_number: int
    amount: int
    priority: float  # of `sample`: an exponential draw divided by its award
    sample: Sample


class Tranche(msgspec.Struct, array_like=True, gc=False):
    """A pending amount, with independent samples of the updates that earned it.

    The award with the lowest priority after any round is a sample of those rounds, in proportion
    to the awards. `parts` keeps only such awards, for waivers: about ln(n) of n.
    """

    amount: int
    first_round: int
    award_count: int
    samples: list[AuditTarget]
    parts: list[TranchePart] = []  # by round, and so by priority

    def add_part(self, target: AuditTarget, amount: int, exponential_draw: float) -> None:
        """Insert an award, and merge each part into the next if that has a lower priority."""
        parts, priority, end = self.parts, exponential_draw / max(1, amount), len(self.parts)
        while end and parts[end - 1].round_number > target.round_number:
            end -= 1
        if end < len(parts) and parts[end].priority <= priority:
            parts[end] = replace(parts[end], amount=parts[end].amount + amount)
            return
        start = end
        while start and parts[start - 1].priority >= priority:
            start -= 1
            amount += parts[start].amount
        sample = Sample.from_target(target)
        parts[start:end] = [TranchePart(target.round_number, amount, priority, sample)]

    def select_later_rounds(self, last_round: int) -> "Tranche | None":
        """Return the parts with a round after `last_round`, and only samples of such rounds.

        The result is `self` if there is no such sample, as in a tranche of version 3.
        """
        parts = [part for part in self.parts if part.round_number > last_round]
        if not parts:
            return None
        if parts[0].sample.round_number <= last_round:
            return self
        later_amount = sum(part.amount for part in parts)
        amount = -(-self.amount * later_amount // max(1, sum(part.amount for part in self.parts)))
        target = parts[0].sample.build_target(self.samples[0].shard.worker)
        samples = [item if item.round_number > last_round else target for item in self.samples[1:]]
        return Tranche(amount, self.first_round, self.award_count, [target, *samples], parts)
