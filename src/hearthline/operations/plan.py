"""Sizes a deployment: failure probabilities, load per node and time to finality."""

import math

import msgspec

from hearthline.operations.risk import compute_leaf_risk, compute_vote_risk
from hearthline.protocol.assignment import compute_updates_per_validator
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters, compute_write_quorum
from hearthline.protocol.sampling import compute_leaf_count
from hearthline.protocol.scoring import ScoringRules, build_reference, compute_rules

BURST_SHARE = 0.7  # of reveals, in the last quarter of the window, at a linearly rising rate
LOG_HOP_S = 0.1  # from an answer, through the log, to the next task's validator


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
    deadline_to_final_s: float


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
    step_count = len(parameters.step_candidates) + 1

    update_count = compute_updates_per_validator(deployment.worker_count, count, seat_count)
    rules = _compute_token_budgets(deployment, update_count)
    jury_share = min(parameters.jury_size, count) / count
    token_count = rules.shared_token_count + (update_count + colluder_count * jury_share) * (
        rules.tokens_per_update + rules.challenge_tokens_per_update
    )
    step_evaluation_count = math.ceil(step_count * jury_share)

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
    final_s = (
        _estimate_backlog_s(bottleneck_s, burst_s)
        + _estimate_settlement_s(deployment, leaf_count)
        + step_evaluation_count * evaluation_s
    )
    round_s = (parameters.commit_window_ms + parameters.reveal_window_ms) / 1000 + final_s
    return Plan(
        leaf_count=leaf_count,
        wrong_score_probability_per_task=min(1, leaf_risk + vote_risk),
        wrong_score_probability_per_round=1
        - (1 - leaf_risk) ** leaf_count * (1 - vote_risk) ** (colluder_count + step_count),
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


def _estimate_settlement_s(deployment: Deployment, leaf_count: int) -> float:
    """Return the time of the seal, grace, juries, sums and the model's transfer."""
    parameters = deployment.parameters
    update_s = deployment.update_size / parameters.validator_bytes_per_s
    # Sums and models are twice the size of an update.
    total_s = 6 * LOG_HOP_S + (2 + 1 + 2 + 2) * update_s
    level_count, node_count = 1, leaf_count
    while node_count > 1:
        parent_count = math.ceil(node_count / parameters.merge_fan_in)
        total_s += LOG_HOP_S + 2 * (math.ceil(node_count / parent_count) + 1) * update_s
        level_count, node_count = level_count + 1, parent_count
    if deployment.hostile_share or deployment.silent_share:
        waits_ms = 3 * parameters.grace_ms + level_count * parameters.hedge_delay_ms / 2
        total_s += 2 * (LOG_HOP_S + 3 * update_s) + waits_ms / 1000
    return total_s
