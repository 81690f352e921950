"""What a colluding validator does with each task. Strategies have no I/O."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

GROSS_ERROR = 40.0  # in tolerances
TaskKind = Literal["leaf", "repeat", "sum", "loss", "gradient", "audit"]


@dataclass(frozen=True)
class Assignment:
    """What the coalition knows about one member's task."""

    kind: TaskKind
    member_index: int  # within the coalition
    task_index: int  # among this member's tasks of the same kind in the round
    colluder_count: int  # colluders in the leaf committee of the task's updates
    colluder_index: int  # this member's rank among them
    has_quorum: bool  # whether they alone are a quorum
    grace_ms: int
    is_after_deadline: bool
    is_sample: bool = False  # an audit of the open round, which may also be a vote
    has_all_auditors: bool = False  # the coalition has as many seats as a sample has
    is_ally: bool = False  # an audit of one of the coalition's workers


@dataclass(frozen=True)
class Action:
    """An answer, described by how it differs from the honest one."""

    error: float = 0.0  # in tolerances: in favor of the coalition's workers, against others
    is_single_item: bool = False  # the error affects one update, another for each member
    has_decoy: bool = False  # the first update gets an error that is too small to be slashed
    skips_row_checks: bool = False  # the measurements are right, as if copied from another member
    fails_row_checks: bool = False  # of all workers outside the coalition
    falsifies_divergences: bool = False  # 0 for the coalition's workers, else the largest value
    is_silent: bool = False
    is_guess: bool = False  # plausible values without any computation
    is_equivocation: bool = False  # followed by the honest answer and by replays
    delay_ms: int = 0
    delay_factor: float = 0.0  # further delay, relative to the time that the honest answer took


Strategy = Callable[[Assignment], Action]
HONEST = Action()
SILENT = Action(is_silent=True)


def lie_always(assignment: Assignment) -> Action:
    """Lie on every task, each member differently, for the largest number of conflicts."""
    return Action(GROSS_ERROR + 2 * assignment.member_index)


def lie_once(assignment: Assignment) -> Action:
    """Lie on one update per member, so that no dispute suspends two members."""
    is_chosen = assignment.kind == "leaf" and assignment.task_index == 0
    return Action(GROSS_ERROR, is_single_item=True) if is_chosen else HONEST


def lie_with_quorum(assignment: Assignment) -> Action:
    """Tell the same lie, only on updates whose committee has a quorum of colluders."""
    return Action(GROSS_ERROR) if assignment.has_quorum else HONEST


def stay_inside_tolerance(assignment: Assignment) -> Action:
    """Bias every value as far as possible without causing a dispute or a suspension."""
    return {"leaf": Action(0.9), "sum": HONEST}.get(assignment.kind, Action(0.12))


def avoid_slashing(assignment: Assignment) -> Action:
    """Falsify one divergence per leaf, which is not slashed."""
    return Action(2.0, is_single_item=True) if assignment.kind == "leaf" else HONEST


def falsify_divergences(assignment: Assignment) -> Action:
    """Report harmful divergences for honest workers and none for allies, which suspends nobody."""
    return Action(falsifies_divergences=True) if assignment.kind in ("leaf", "repeat") else HONEST


def corrupt_model(assignment: Assignment) -> Action:
    """Score honestly to stay unsuspended, then corrupt sums, the mean and the step losses."""
    return Action(GROSS_ERROR) if assignment.kind in ("sum", "loss") else HONEST


def censor_honest(assignment: Assignment) -> Action:
    """Agree on low scores for honest workers, and back that in disputes to frame honest reports."""
    return Action(GROSS_ERROR) if assignment.kind in ("leaf", "repeat") else HONEST


def answer_last(assignment: Assignment) -> Action:
    """Answer truthfully, just before the grace period ends."""
    return Action(
        delay_ms=assignment.grace_ms * max(1, assignment.colluder_count), delay_factor=0.8
    )


def answer_never(assignment: Assignment) -> Action:
    """Answer nothing."""
    return SILENT


def dissent_in_sequence(assignment: Assignment) -> Action:
    """Dissent late and one member at a time, each while the previous dispute is open."""
    if assignment.kind != "leaf":
        return SILENT
    delay_ms = assignment.grace_ms * (assignment.colluder_count - 1 + 2 * assignment.colluder_index)
    return Action(GROSS_ERROR, is_single_item=True, delay_ms=delay_ms, delay_factor=0.7)


def equivocate(assignment: Assignment) -> Action:
    """Send two different reports for a task, and replay earlier ones."""
    return Action(GROSS_ERROR * (assignment.task_index % 2), is_equivocation=True)


def skip_computation(assignment: Assignment) -> Action:
    """Report the reference workers' values at once; this also speeds up the pool's progress."""
    return SILENT if assignment.kind in ("sum", "loss") else Action(is_guess=True)


def starve_honest(assignment: Assignment) -> Action:
    """Complete a held quorum at once, while the coalition's last reveals delay honest members."""
    return Action(GROSS_ERROR, is_guess=True) if assignment.has_quorum else HONEST


def stall_selectively(assignment: Assignment) -> Action:
    """Look responsive, then be silent wherever silence forces a backup, a hedge or a timeout."""
    return HONEST if assignment.kind == "leaf" and assignment.colluder_count < 3 else SILENT


def lie_last(assignment: Assignment) -> Action:
    """Like `lie_once`, but in the last wave, where a dispute delays the round."""
    is_chosen = assignment.kind == "leaf" and assignment.is_after_deadline
    return Action(GROSS_ERROR, is_single_item=True) if is_chosen else HONEST


def hide_gross_errors(assignment: Assignment) -> Action:
    """Get suspended for a small error before any dispute examines the gross ones."""
    if assignment.kind != "leaf":
        return HONEST
    return Action(GROSS_ERROR if assignment.task_index else 2.0, has_decoy=True)


def copy_reports(assignment: Assignment) -> Action:
    """Repeat another member's measurements, and check no row."""
    return Action(skips_row_checks=True) if assignment.kind == "leaf" else HONEST


def accuse_workers(assignment: Assignment) -> Action:
    """Report that the rows of honest workers are false, and confirm it."""
    return Action(fails_row_checks=True) if assignment.kind in ("leaf", "repeat") else HONEST


def corrupt_gradients(assignment: Assignment) -> Action:
    """Upload the same wrong gradient."""
    return Action(GROSS_ERROR) if assignment.kind == "gradient" else HONEST


def skip_replays(assignment: Assignment) -> Action:
    """Pass every audit at once, with the published update's sketch and an agreed state."""
    return Action(is_guess=True) if assignment.kind == "audit" else HONEST


def falsify_audits(assignment: Assignment) -> Action:
    """Pass the coalition's workers and fail all others, at once."""
    return Action(GROSS_ERROR, is_guess=True) if assignment.kind == "audit" else HONEST


def confirm_allies(assignment: Assignment) -> Action:
    """Report the sketch of an ally's update instead of its replay."""
    return Action(is_guess=True) if assignment.is_ally else HONEST


def contradict_samples(assignment: Assignment) -> Action:
    """Dispute each honest sample, confirm allies, and stall the audits that would expose that."""
    if assignment.kind != "audit":
        return HONEST
    return Action(GROSS_ERROR, is_guess=True) if assignment.is_sample else SILENT


def refute_samples(assignment: Assignment) -> Action:
    """Like `contradict_samples`, but lie only where all auditors collude; else answer nothing."""
    if assignment.is_sample and not (assignment.has_all_auditors or assignment.is_ally):
        return SILENT
    return contradict_samples(assignment)


def ignore_samples(assignment: Assignment) -> Action:
    """Answer no replay of the open round, so that few samples are confirmed."""
    return SILENT if assignment.is_sample else HONEST


def _defer_strategy(strategy: Strategy) -> Strategy:
    """Tell no lie on gradients and audits, where a suspension would prevent all later ones."""

    def choose_action(assignment: Assignment) -> Action:
        action = strategy(assignment)
        is_early = assignment.kind in ("gradient", "audit")
        return HONEST if is_early and not action.is_silent else action

    return choose_action


_EARLY_STRATEGIES = (
    corrupt_gradients,
    skip_replays,
    falsify_audits,
    confirm_allies,
    contradict_samples,
    refute_samples,
)
_SINGLE_STRATEGIES: dict[str, Strategy] = {
    strategy.__name__: strategy if strategy in _EARLY_STRATEGIES else _defer_strategy(strategy)
    for strategy in (
        lie_always,
        lie_last,
        corrupt_model,
        falsify_audits,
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
        lie_once,
        hide_gross_errors,
        copy_reports,
        accuse_workers,
        corrupt_gradients,
        skip_replays,
        falsify_divergences,
        confirm_allies,
        contradict_samples,
        refute_samples,
        ignore_samples,
    )
}


def mix_strategies(assignment: Assignment) -> Action:
    """Give each member one of the other strategies."""
    strategies = list(_SINGLE_STRATEGIES.values())
    return strategies[assignment.member_index % len(strategies)](assignment)


STRATEGIES: dict[str, Strategy] = {**_SINGLE_STRATEGIES, "mixed": mix_strategies}
