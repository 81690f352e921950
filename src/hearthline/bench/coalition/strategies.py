"""What a colluding validator does with each seat. Strategies have no I/O."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

GROSS_ERROR = 40.0  # in tolerances
SeatKind = Literal["leaf", "spare_or_jury", "sum", "loss"]


@dataclass(frozen=True)
class Seat:
    """What the coalition knows about one member's task."""

    kind: SeatKind
    member_index: int  # within the coalition
    seat_index: int  # among this member's seats of the same kind in the round
    ally_count: int  # colluders in the leaf committee of the task's updates
    ally_index: int  # this member's rank among them
    has_quorum: bool  # whether they alone are a quorum
    grace_ms: int


@dataclass(frozen=True)
class Action:
    """An answer, described by how it differs from the honest one."""

    error: float = 0.0  # in tolerances: added to the coalition's scores, subtracted from others'
    is_single_item: bool = False  # the error affects one update, another for each member
    is_silent: bool = False
    is_guess: bool = False  # plausible values without any computation
    is_equivocation: bool = False  # followed by the honest answer and by replays
    delay_ms: int = 0
    delay_factor: float = 0.0  # further delay, relative to the time that the honest answer took


Strategy = Callable[[Seat], Action]
HONEST = Action()
SILENT = Action(is_silent=True)


def lie_always(seat: Seat) -> Action:
    """Lie on every task, each member differently, for the largest number of conflicts."""
    return Action(GROSS_ERROR + 2 * seat.member_index)


def lie_once(seat: Seat) -> Action:
    """Lie on one update per member, so that no jury convicts two members."""
    is_chosen = seat.kind == "leaf" and seat.seat_index == 0
    return Action(GROSS_ERROR, is_single_item=True) if is_chosen else HONEST


def lie_with_quorum(seat: Seat) -> Action:
    """Tell the same lie, only in committees whose quorum the coalition holds, and their juries."""
    return Action(GROSS_ERROR) if seat.has_quorum else HONEST


def stay_inside_tolerance(seat: Seat) -> Action:
    """Bias every value as far as possible without causing a dispute or a conviction."""
    return {"leaf": Action(0.9), "sum": HONEST}.get(seat.kind, Action(0.12))


def avoid_slashing(seat: Seat) -> Action:
    """Force juries with errors too small to be slashed."""
    return Action(2.0, is_single_item=True) if seat.kind == "leaf" else HONEST


def corrupt_model(seat: Seat) -> Action:
    """Score honestly to stay unsuspended, then corrupt sums, the mean and the step losses."""
    return Action(GROSS_ERROR) if seat.kind in ("sum", "loss") else HONEST


def censor_honest(seat: Seat) -> Action:
    """Agree on low scores for honest workers, and back that in juries to frame honest reports."""
    return Action(GROSS_ERROR) if seat.kind in ("leaf", "spare_or_jury") else HONEST


def answer_last(seat: Seat) -> Action:
    """Answer truthfully, just before the grace period ends."""
    return Action(delay_ms=seat.grace_ms * max(1, seat.ally_count), delay_factor=0.8)


def answer_never(seat: Seat) -> Action:
    """Answer nothing."""
    return SILENT


def dissent_in_sequence(seat: Seat) -> Action:
    """Dissent late and one member at a time, each while the previous jury is open."""
    if seat.kind != "leaf":
        return SILENT
    delay_ms = seat.grace_ms * (seat.ally_count - 1 + 2 * seat.ally_index)
    return Action(GROSS_ERROR, is_single_item=True, delay_ms=delay_ms, delay_factor=0.7)


def equivocate(seat: Seat) -> Action:
    """Send two different reports for a task, and replay earlier ones."""
    return Action(GROSS_ERROR * (seat.seat_index % 2), is_equivocation=True)


def skip_computation(seat: Seat) -> Action:
    """Report the reference workers' values at once; this also speeds up the pool's progress."""
    return SILENT if seat.kind in ("sum", "loss") else Action(is_guess=True)


def starve_honest(seat: Seat) -> Action:
    """Complete a held quorum at once, while the coalition's last reveals delay honest members."""
    return Action(GROSS_ERROR, is_guess=True) if seat.has_quorum else HONEST


def stall_selectively(seat: Seat) -> Action:
    """Look responsive, then be silent wherever silence forces a spare, a hedge or a timeout."""
    return HONEST if seat.kind == "leaf" and seat.ally_count < 3 else SILENT


_SINGLE_STRATEGIES: tuple[Strategy, ...] = (
    lie_always,
    lie_once,
    corrupt_model,
    dissent_in_sequence,
    censor_honest,
    avoid_slashing,
    equivocate,
    skip_computation,
    lie_with_quorum,
    stay_inside_tolerance,
    answer_last,
    answer_never,
    starve_honest,
    stall_selectively,
)


def mix_strategies(seat: Seat) -> Action:
    """Give each member one of the other strategies."""
    return _SINGLE_STRATEGIES[seat.member_index % len(_SINGLE_STRATEGIES)](seat)


STRATEGIES: dict[str, Strategy] = {
    **{strategy.__name__: strategy for strategy in _SINGLE_STRATEGIES},
    "mixed": mix_strategies,
}
