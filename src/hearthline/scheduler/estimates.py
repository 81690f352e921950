"""Decides when the sums of a round with previews stop waiting for the last members' reports.

Their grace period ends after the links have drained. Until the weights are estimated, validators
download rejected updates too, and nobody downloads those of an absent validator.
"""

from hearthline.protocol.arithmetic.previews import has_previews
from hearthline.protocol.committees.attempt import Attempt


def is_estimate_due(attempt: Attempt) -> bool:
    """Return whether every leaf has a quorum, and reports have stopped."""
    registry = attempt.context.registry
    if not (
        attempt.has_all_reveals and has_previews(registry.parameters, registry.spec.value_count)
    ):
        return False
    leaves = attempt.waves.list_unlocked_leaves()
    if not (leaves and all(leaf.has_quorum for leaf in leaves)):
        return False
    # The updates of each late member are downloaded again, so more of them get more time.
    late_members = {item for leaf in leaves for item in leaf.awaited} - registry.unresponsive
    timeout_ms = registry.parameters.hedge_delay_ms + leaves[0].progress.active_ms // 4
    idle_ms = registry.clock_ms - max(leaf.progress.report_ms for leaf in leaves)
    return idle_ms >= len(late_members) * timeout_ms
