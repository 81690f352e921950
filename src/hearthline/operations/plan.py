"""Sizes a deployment: failure probabilities, load per node and time to finality."""

import math

import msgspec

from hearthline.operations.risk import compute_leaf_risk, compute_vote_risk
from hearthline.protocol.committees.agreement import SPARE_PART_COUNT
from hearthline.protocol.committees.assignment import compute_updates_per_validator
from hearthline.protocol.committees.step_search import compute_step_part_count
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters, compute_write_quorum
from hearthline.protocol.sampling import compute_leaf_count
from hearthline.protocol.scoring.measurements import ScoringRules
from hearthline.protocol.scoring.reference import build_reference
from hearthline.protocol.scoring.rules import compute_rules

BURST_SHARE = 0.7  # of reveals, in the last quarter of the window, at a linearly rising rate

# Fitted to a pool with 5 coordinators on 4-core machines (journal/storm.md). The coordinators'
# times are scaled by later measurements (journal/control-plane.md).
DRAIN_S = 0.5  # from the reveal deadline to the seal
LOG_HOP_S = 0.2  # from an answer, through the log, to the next task's validator
REQUEST_S = 0.07  # of a download or upload, beside its transfer
RELAY_HOP_COUNT = 3  # transfers from the holder of the mean to a validator
REPORT_S = 0.185e-3  # of the coordinators' time
MEASUREMENT_S = 3.4e-6  # of the coordinators' time, for each row of a report
STATEMENT_S = 1.5e-5  # per waiting worker: 60 us at one of the 4 coordinators that do not write
BUSIEST_NODE_FACTOR = 1.25  # the workers of the busiest storage node, relative to the mean


class Deployment(msgspec.Struct, frozen=True, kw_only=True):
    """The inputs of a plan. Timing assumptions about validators are in `parameters`."""

    worker_count: int
    validator_count: int
    storage_count: int
    update_size: int
    hostile_share: float = 0.15
    silent_share: float = 0.05
    storage_bytes_per_s: int = 1_250_000_000
    sequence_length: int = 128
    batch_sequence_count: int = 64
    parameters: Parameters = msgspec.field(default_factory=Parameters)


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """What a deployment needs and delivers. Amounts are per round unless named otherwise."""

    leaf_count: int
    wrong_score_probability_per_task: float
    wrong_score_probability_per_round: float
    updates_per_validator: int
    evaluations_per_validator: float
    tokens_per_update: int
    bytes_per_validator: int
    peak_bytes_per_s_per_validator: int
    peak_bytes_per_s_per_storage_node: int
    stored_bytes_per_storage_node: int
    stored_bytes_per_day: int
    deadline_to_final_s: float  # until a client holds the model and its reward


def compute_plan(deployment: Deployment) -> Plan:
    """Return the plan of `deployment` under the reveal burst."""
    parameters, count = deployment.parameters, deployment.validator_count
    if deployment.hostile_share + deployment.silent_share >= 0.5:
        raise HearthlineError("the hostile and silent shares must sum to less than 0.5")
    colluder_count = round(deployment.hostile_share * count)
    silent_count = round(deployment.silent_share * count)
    seat_count = min(parameters.committee_size, count)
    leaf_count = compute_leaf_count(count, seat_count, parameters.seats_per_validator)
    leaf_risk = compute_leaf_risk(parameters, count, colluder_count, silent_count)
    vote_risk = compute_vote_risk(parameters, count, colluder_count)
    part_count = compute_step_part_count(parameters, count, deployment.batch_sequence_count)
    step_vote_count = (len(parameters.step_candidates) + 1) * part_count

    update_count = compute_updates_per_validator(deployment.worker_count, count, seat_count)
    rules = _compute_token_budgets(deployment, update_count)
    jury_share = min(parameters.jury_size, count) / count
    token_count = rules.shared_token_count + (update_count + colluder_count * jury_share) * (
        rules.tokens_per_update + rules.challenge_tokens_per_update
    )
    step_evaluation_count = math.ceil(step_vote_count * jury_share) / part_count

    round_size = deployment.worker_count * deployment.update_size
    stored_size = round_size * min(parameters.replica_count, deployment.storage_count)
    copy_count = compute_write_quorum(parameters.replica_count, deployment.storage_count) - 1
    served_size = round_size * (seat_count + copy_count) / deployment.storage_count
    download_size = update_count * deployment.update_size
    burst_s = parameters.reveal_window_ms / 4000
    peak_share_per_s = 2 * BURST_SHARE / burst_s

    batch_token_count = deployment.sequence_length * deployment.batch_sequence_count
    evaluation_s = parameters.evaluation_time_ms / 1000
    bottleneck_s = max(
        update_count * rules.tokens_per_update / batch_token_count * evaluation_s,
        download_size / parameters.validator_bytes_per_s,
        served_size / deployment.storage_bytes_per_s,
    )
    final_s = _estimate_final_s(
        deployment, rules, leaf_count, part_count, _estimate_backlog_s(bottleneck_s, burst_s)
    )
    round_s = (parameters.commit_window_ms + parameters.reveal_window_ms) / 1000 + final_s
    return Plan(
        leaf_count=leaf_count,
        wrong_score_probability_per_task=min(1, leaf_risk + vote_risk),
        wrong_score_probability_per_round=1
        - (1 - leaf_risk) ** leaf_count * (1 - vote_risk) ** (colluder_count + step_vote_count),
        updates_per_validator=update_count,
        evaluations_per_validator=token_count / batch_token_count + step_evaluation_count + 1,
        tokens_per_update=rules.tokens_per_update,
        bytes_per_validator=download_size,
        peak_bytes_per_s_per_validator=round(download_size * peak_share_per_s),
        peak_bytes_per_s_per_storage_node=round(served_size * peak_share_per_s),
        stored_bytes_per_storage_node=stored_size // deployment.storage_count,
        stored_bytes_per_day=round(stored_size * 86_400 / round_s),
        deadline_to_final_s=final_s,
    )


def _compute_token_budgets(deployment: Deployment, update_count: int) -> ScoringRules:
    """Return scoring rules whose token budgets, unlike their thresholds, need no reference."""
    return compute_rules(
        deployment.parameters.scoring,
        build_reference(gain=1, divergence=1, max_update_norm=1, rounding_error=1),
        sequence_length=deployment.sequence_length,
        batch_sequence_count=deployment.batch_sequence_count,
        shard_sequence_count=deployment.batch_sequence_count,
        updates_per_validator=update_count,
    )


def _estimate_backlog_s(work_s: float, burst_s: float) -> float:
    """Return the work left at the deadline, when a whole round's updates take `work_s`."""
    peak_load = 2 * BURST_SHARE * work_s / burst_s
    burst_backlog_s = burst_s * max(0.0, peak_load - 1) ** 2 / (2 * peak_load)
    return max(burst_backlog_s, work_s - 4 * burst_s)


def _estimate_final_s(
    deployment: Deployment, rules: ScoringRules, leaf_count: int, part_count: int, backlog_s: float
) -> float:
    """Return the length of the chain of dependent steps that follows the reveal deadline."""
    parameters, count = deployment.parameters, deployment.validator_count
    seat_count = min(parameters.committee_size, count)
    writer_s = seat_count * (leaf_count * REPORT_S + deployment.worker_count * MEASUREMENT_S)
    reported_s = scored_s = LOG_HOP_S + max(backlog_s, writer_s)
    if deployment.hostile_share or deployment.silent_share:
        # Grace starts at 1.25 times the time to nine tenths of the reports, or twice that to half.
        can_withhold_tenth = deployment.hostile_share + deployment.silent_share > 0.1
        grace_start_s = max(1.25 * reported_s, 2 * backlog_s * can_withhold_tenth)
        scored_s = grace_start_s + _estimate_dispute_s(deployment, rules, leaf_count)

    # Sums and models are twice the size of an update. The last leaves are inputs of the root.
    level_count = math.ceil(math.log(leaf_count, parameters.merge_fan_in))
    leaf_s = LOG_HOP_S + REQUEST_S + _estimate_transfer_s(deployment, 2)
    inner_s = leaf_s + 2 * min(leaf_count, parameters.merge_fan_in) * _get_update_s(deployment)
    merged_s = leaf_s + max(
        scored_s + min(1, level_count) * inner_s, reported_s + level_count * inner_s
    )

    # Step 0 starts before the sums, and delays only validators that also have another step.
    part_s = parameters.evaluation_time_ms / 1000 / part_count
    seats_per_step = part_count * min(parameters.jury_size, count) / count
    candidate_seats = len(parameters.step_candidates) * seats_per_step
    mean_s = RELAY_HOP_COUNT * _estimate_transfer_s(deployment, 1)
    chosen_s = LOG_HOP_S + max(
        merged_s + mean_s + math.ceil(candidate_seats) * part_s,
        scored_s + math.ceil(candidate_seats + seats_per_step) * part_s,
    )
    final_s = chosen_s + LOG_HOP_S + _estimate_transfer_s(deployment, 2)  # to a replica

    # Workers fetch the mean after the voters, and compute the model when they have a statement.
    node_size = deployment.worker_count * deployment.update_size / deployment.storage_count
    served_s = BUSIEST_NODE_FACTOR * node_size / deployment.storage_bytes_per_s
    fetched_s = merged_s + LOG_HOP_S + mean_s + max(served_s, _estimate_transfer_s(deployment, 1))
    return DRAIN_S + max(final_s + deployment.worker_count * STATEMENT_S, fetched_s)


def _estimate_dispute_s(deployment: Deployment, rules: ScoringRules, leaf_count: int) -> float:
    """Return the time of the longest grace period, the spares beside it, and one late jury."""
    parameters = deployment.parameters
    batch_token_count = deployment.sequence_length * deployment.batch_sequence_count
    evaluations = (rules.tokens_per_update + rules.challenge_tokens_per_update) / batch_token_count
    measure_s = evaluations * parameters.evaluation_time_ms / 1000
    jury_s = LOG_HOP_S + _estimate_transfer_s(deployment, 1) + measure_s
    spare_update_count = math.ceil(deployment.worker_count / leaf_count / SPARE_PART_COUNT)
    spare_s = jury_s + (spare_update_count - 1) * max(measure_s, _get_update_s(deployment))
    grace_s = parameters.grace_ms / 1000
    silent_count = parameters.committee_size - parameters.quorum_size
    return max(silent_count * grace_s, spare_s + grace_s) + bool(deployment.hostile_share) * jury_s


def _get_update_s(deployment: Deployment) -> float:
    return deployment.update_size / deployment.parameters.validator_bytes_per_s


def _estimate_transfer_s(deployment: Deployment, update_count: int) -> float:
    """Return the time of one request that moves as many bytes as `update_count` updates."""
    return REQUEST_S + update_count * _get_update_s(deployment)
