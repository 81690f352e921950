"""The rule by which a committee's reports become its result, for the state machine and `verify`.

A wrong row is recorded only if no honest validator of a prefix of the secret draw reports within
its grace period. The prefix has every member and its own quorum, and any dissent blocks the lock,
so further draws never make a wrong row more likely.
"""

from collections.abc import Callable, Container, Sequence

import msgspec

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundOpening


class Lock(msgspec.Struct, frozen=True):
    """A committee locks at `clock_ms` without the reports of `absent`, unless its state changes."""

    clock_ms: float
    absent: list[int]


def compute_quorum(parameters: Parameters, assignee_count: int) -> int:
    """Return the reports that `assignee_count` unsuspended assignees need.

    It grows with every second backup, or else enough draws would reach any validators at all.
    """
    return parameters.quorum_size + max(0, assignee_count - parameters.committee_size) // 2


def decide_lock(
    opening: RoundOpening,
    members: Sequence[int],
    backups: Sequence[int],
    *,
    reporters: Container[int],
    suspended: Container[int],
    has_dissent: bool = False,
    compute_grace_end_ms: Callable[[list[int]], float] = lambda absent: 0,
) -> Lock | None:
    """Return when a committee locks, or None if it needs a further report or a dispute's result.

    `backups` are in the order of their draw. A record has no times, so `verify` passes no grace.
    """
    if has_dissent:
        return None
    absent: list[int] = []
    assignee_count = report_count = 0
    for count, validator in enumerate((*members, *backups), 1):
        assignee_count += validator not in suspended
        if validator in reporters:
            report_count += 1
        elif validator not in suspended:
            absent.append(validator)
        if count >= len(members) and report_count >= compute_quorum(
            opening.parameters, assignee_count
        ):
            return Lock(compute_grace_end_ms(absent) if absent else 0, absent)
    return None
