"""Decides when a sum is late. Its assignees keep it, and compete with their replacements.

A replacement downloads every input again, so a sum is late only in comparison with its peers. In a
pool that is merely slow, further downloads would slow it more.
"""

from collections.abc import Set

from hearthline.protocol.committees.attempt import Attempt
from hearthline.protocol.committees.sums import MAX_SPLIT_COUNT, MIN_BUNDLE_LENGTH, Sum

MAX_BUSY_FACTOR = 8  # times a sum's timeout, for which answers to other tasks postpone it


def find_silent_validators(attempt: Attempt) -> set[int]:
    """Return those from which no answer is expected.

    They are avoided or unresponsive, or have answered nothing in a wave that most have reported on.
    """
    registry = attempt.context.registry
    silent = registry.avoided | registry.unresponsive
    for leaf in attempt.waves.list_unlocked_leaves():
        start_ms, late_ms = leaf.progress.start_ms or 0, leaf.progress.late_ms
        if late_ms is not None and registry.clock_ms >= late_ms:
            for validator in leaf.awaited:
                has_had_time = leaf.assigned_ms[validator] <= start_ms
                if has_had_time and (registry.statistics[validator].last_answer_ms or 0) < start_ms:
                    silent.add(validator)
    return silent


def estimate_sum_ms(task: Sum) -> int:
    """Return the transfer time of an assignee; an output has up to 4 bytes per value."""
    size = sum((item.part or item.blob).size for item in task.task.inputs)
    return task.registry.costs.estimate_transfer_ms(size + 4 * task.layout.value_count)


def count_assignees(task: Sum, silent_validators: Set[int], is_urgent: bool) -> int:
    """Return the further draws that `task` needs. `is_urgent` holds from the last wave on."""
    assigner, limit = task.assigner, task.registry.parameters.committee_size
    if task.splits and task.entry is None:  # no split competes with the repetition of a lost sum
        return 0
    if task.terms and (not task.awaited or task.registry.clock_ms >= _compute_late_ms(task)):
        return min(limit, assigner.standby_count * (task.draw_count + 1) // 2 + 1)

    def is_working(validator: int) -> bool:
        return not (assigner.has_failed(validator) or validator in silent_validators)

    working_count = sum(map(is_working, task.awaited))
    if task.is_splittable and not any(map(is_working, range(len(task.registry.keys)))):
        return 0  # its splits would have no better assignees, and be split again at once
    is_range = is_urgent and not task.is_bundle
    required_count = assigner.standby_count + 1 if is_range else 1
    return max(0, min(required_count - working_count, limit - task.draw_count))


def _estimate_replacement_ms(task: Sum) -> int:
    if not task.is_splittable:
        return estimate_sum_ms(task)
    costs = task.registry.costs
    term_count = max(MIN_BUNDLE_LENGTH, len(task.terms) // MAX_SPLIT_COUNT)
    return costs.estimate_transfer_ms((term_count + 2) * costs.update_size)


def _compute_late_ms(task: Sum) -> int:
    """Return when the latest assignees of `task` are late."""
    parameters, cohort = task.registry.parameters, task.cohort
    draw_times_ms = set(task.assigned_ms.values())
    start_ms, hedge_count = max(draw_times_ms), len(draw_times_ms) - 1
    if hedge_count > 1 or len(cohort.latencies_ms) < 2 * cohort.open_count:
        timeout_ms = parameters.task_timeout_ms // 3 + estimate_sum_ms(task)
        timeout_ms *= (hedge_count + 1) * cohort.open_count.bit_length()
        busy_ms = min(task.registry.last_answer_ms, start_ms + MAX_BUSY_FACTOR * timeout_ms)
        return max(start_ms, task.assigner.progress_ms, busy_ms) + timeout_ms
    peer_ms = cohort.latencies_ms[len(cohort.latencies_ms) * 3 // 4]
    replacement_ms = _estimate_replacement_ms(task)
    margin_ms = min(replacement_ms // 2, parameters.task_timeout_ms)
    margin_ms = max(margin_ms, parameters.hedge_delay_ms // 2, peer_ms // 2)
    # Unlike its peers, a replacement has prefetched nothing.
    return start_ms + peer_ms + margin_ms + hedge_count * replacement_ms
