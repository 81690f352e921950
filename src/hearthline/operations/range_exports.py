"""The ranges of rounds that this user exported for payment with release 0.3.0, one file each."""

from pathlib import Path

from hearthline.protocol.errors import HearthlineError


def check_paid_through_round(directory: Path, paid_through_round: int) -> None:
    """Raise if a first settlement after `paid_through_round` repeats a range in `directory`."""
    names = (path.name.split("-") for path in directory.glob("rounds-*-*"))
    first, last = max(((int(first), int(last)) for _, first, last in names), default=(0, 0))
    if last > paid_through_round:
        raise HearthlineError(
            f"--paid-through-round is {paid_through_round}, but you have exported rounds "
            f"{first} to {last}; pass {last} if you have paid them, or else --allow-overlap"
        )
