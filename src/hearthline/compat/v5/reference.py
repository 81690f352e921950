"""Version 5's reference: it followed any recorded measurement, and the rate's decay relaxed it."""

from math import isqrt

from msgspec.structs import replace

from hearthline.protocol.records import RoundBody, RoundOpening
from hearthline.protocol.scoring import reference as live
from hearthline.protocol.scoring.measurements import CEILING_FACTOR, Reference


def compute_next_reference(body: RoundBody) -> Reference:
    """Return the reference for the round after `body`."""
    reference, indexes = body.opening.reference, live.select_reference_updates(body)
    if not indexes:
        return live.compute_next_reference(body, indexes)
    latest = live.summarize_samples(reference, live.list_samples(body, indexes))
    gain = min(2 * reference.gain + 2, max(reference.gain // 4, latest.gain))
    divergence = min(latest.divergence, CEILING_FACTOR * body.challenge.rules.max_divergence)
    return replace(
        latest,
        added_segment_count=len(body.opening.data[1:]),
        max_update_norm=max(reference.max_update_norm // 2, latest.max_update_norm),
        path_length=live.compute_path_length(body.opening.procedure),
        gain=isqrt(reference.gain * gain),
        divergence=(reference.divergence + divergence) // 2,
        excess=min(latest.excess, (reference.excess + latest.excess) // 2),
        spread=(reference.spread + latest.spread) // 2,
    )


def relax_opening(opening: RoundOpening) -> RoundOpening:
    """Return an opening for which the live rules are those of version 5 for `opening`."""
    relaxed = live.widen_limits(opening.reference, opening.procedure)
    return replace(opening, reference=replace(relaxed, path_length=0.0))
