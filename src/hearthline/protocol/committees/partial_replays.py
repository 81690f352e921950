"""The time that a sample's auditors need for partial shards once the commits have closed.

They continue from a checkpoint of the announced replay, so a worker chooses up to one part of
remaining work. Anyone sees when reports are logged. A key that saw a late report could withhold its
false update whenever that is sampled, so all reports must be ready at one time.
"""

from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundOpening

_PART_COUNT_RANGE = (8, 64)  # of a replay; each further part costs a checkpoint


def compute_report_delay_ms(parameters: Parameters) -> int:
    """Return the time from the close of the commits to the reports, if a shard is partial."""
    return parameters.reveal_window_ms // 2


def compute_part_size(opening: RoundOpening) -> int:
    """Return the sequences between two checkpoints. A part has whole batches.

    If replays fill `commit_window_ms`, one part of each takes the report delay in total.
    """
    parameters, procedure, (low, high) = opening.parameters, opening.procedure, _PART_COUNT_RANGE
    count = min(high, max(low, -(-2 * parameters.commit_window_ms // parameters.reveal_window_ms)))
    batch_size = procedure.training_batch_size
    return -(-procedure.shard_sequence_count // (count * batch_size)) * batch_size


def can_outlast_report_delay(opening: RoundOpening, mean_replay_count: int) -> bool:
    """Return whether partial shards can delay an auditor's reports beyond the report delay.

    `mean_replay_count` is per validator. The result must not depend on the secret sample. Without
    `sequence_replay_us`, the commit window does not grow, so the replays must fit in it.
    """
    parameters, validator_count = opening.parameters, len(opening.validators)
    if not parameters.sequence_replay_us:
        max_part_count = _PART_COUNT_RANGE[1]
        return parameters.commit_window_ms > max_part_count * compute_report_delay_ms(parameters)
    auditor_count = max(1, validator_count - len(opening.excluded_auditors))
    replay_count = -(-mean_replay_count * validator_count // auditor_count)
    work_us = replay_count * (compute_part_size(opening) - 1) * parameters.sequence_replay_us
    return work_us > 1000 * compute_report_delay_ms(parameters)
