"""What certification carries between rounds: a lasting fallback, and the excluded auditors."""

from collections.abc import Iterable, Sequence

import msgspec

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.decisions import FallbackReason


class FallbackState(msgspec.Struct):
    """A detected false update ends all unreplayed merges for a while.

    Taking only its key's standing would not do: an attacker can have any number of vetted keys.
    """

    round_count: int = 0  # further rounds with reveals that fall back
    cause: FallbackReason | None = None  # of the latest lasting fallback
    excluded_auditors: list[PublicKey] = []  # validators that have accused an honest sample

    @property
    def reason(self) -> FallbackReason | None:
        """Why the next round falls back, if it does."""
        return self.cause if self.round_count else None

    def start_fallback(self, parameters: Parameters, reason: FallbackReason) -> None:
        """Make the next `fallback_rounds` rounds fall back."""
        self.round_count, self.cause = parameters.fallback_rounds, reason

    def finish_round(self, *, has_reveals: bool, false_accusers: Iterable[PublicKey]) -> None:
        """Count a final round, and exclude the `false_accusers` of its audits."""
        self.round_count = max(0, self.round_count - has_reveals)
        self.excluded_auditors = sorted({*self.excluded_auditors, *false_accusers})

    def list_excluded_indexes(self, validators: Sequence[PublicKey]) -> tuple[int, ...]:
        """Return the indexes of those of `validators` that no sample draws."""
        excluded = set(self.excluded_auditors)
        return tuple(index for index, key in enumerate(validators) if key in excluded)
