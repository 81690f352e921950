"""Sizes a deployment: capacity, failure probabilities, load per node and the wait for pay."""

import math

import msgspec

from hearthline.operations.risk import compute_leaf_risk, compute_vote_risk
from hearthline.protocol.committees.audits import compute_audits_per_round
from hearthline.protocol.committees.costs import (
    compute_read_size,
    compute_updates_per_validator,
    count_replay_tokens,
)
from hearthline.protocol.committees.draws import compute_committee_count
from hearthline.protocol.committees.step_search import MAX_STEP_PART_COUNT
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.ledger.vesting import FIRST_AUDIT_SPEEDUP
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import GRADIENT_PASS_COST
from hearthline.protocol.scoring.rules import compute_capacity, plan_evidence
from hearthline.protocol.training.procedure import TRAINING_SHARE, ScheduleState
from hearthline.protocol.training.schedule import compute_procedure

BURST_SHARE = 0.7  # of reveals, in the last quarter of the window, at a linearly rising rate
BUSIEST_NODE_FACTOR = 1.25  # the load of the busiest storage node, relative to the mean
MAX_RECEIVE_BYTES_PER_S = 70_000_000  # at which a storage node's event loop saturates, on any link


class Deployment(msgspec.Struct, frozen=True, kw_only=True):
    """The inputs of a plan. The speeds of validators and storage nodes are in `parameters`."""

    worker_count: int
    validator_count: int
    update_size: int
    storage_count: int | None = None  # None: as many as are needed
    hostile_share: float = 0.15
    unresponsive_share: float = 0.05
    sequence_length: int = 128
    batch_sequence_count: int = 64
    parameters: Parameters = msgspec.field(default_factory=Parameters)


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """What a deployment needs and delivers. Amounts are per round unless named otherwise."""

    capacity: int
    leaf_count: int
    wrong_score_probability_per_task: float
    wrong_score_probability_per_round: float
    updates_per_validator: int
    evaluations_per_validator: float  # audits included
    tokens_per_update: int
    shard_sequence_count: int
    held_out_batch_count: int
    newcomer_vesting_rounds: int  # from a key's first award until pay vests, among audited keys
    launch_vesting_rounds: int  # a lower bound for the last key, when all keys are new
    bytes_per_validator: int
    peak_bytes_per_s_per_validator: int
    required_storage_node_count: int
    peak_bytes_per_s_per_storage_node: int
    stored_bytes_per_storage_node: int
    stored_bytes_per_day: int


def estimate_shard_size(parameters: Parameters, batch_sequence_count: int) -> int:
    """Return the shard size that `init` chooses on a machine with `evaluation_time_ms`."""
    batch_ms = GRADIENT_PASS_COST * parameters.evaluation_time_ms
    return math.ceil(TRAINING_SHARE * parameters.commit_window_ms / batch_ms * batch_sequence_count)


def compute_plan(deployment: Deployment) -> Plan:
    """Return the plan of `deployment` under the reveal burst."""
    parameters, count = deployment.parameters, deployment.validator_count
    spec = _build_spec(deployment)
    capacity = compute_capacity(spec, parameters, count)
    _check_deployment(deployment, capacity)
    colluder_count = round(deployment.hostile_share * count)
    unresponsive_count = round(deployment.unresponsive_share * count)
    leaf_count = compute_committee_count(parameters, count)
    leaf_risk = compute_leaf_risk(parameters, count, colluder_count, unresponsive_count)
    vote_risk = compute_vote_risk(parameters, count, colluder_count)
    procedure = compute_procedure(parameters, ScheduleState())
    loss_count = len(procedure.step_candidates) + 2  # with step 0 and the evaluation set
    vote_count = colluder_count + loss_count * MAX_STEP_PART_COUNT

    evidence = plan_evidence(spec, parameters, count, deployment.worker_count)
    jury_share = min(parameters.jury_size, count) / count
    token_count = evidence.tokens_per_validator
    token_count += round(colluder_count * jury_share * evidence.tokens_per_update)
    replay_tokens = count_replay_tokens(spec, procedure.shard_sequence_count)
    replay_tokens *= parameters.replays_per_validator
    round_ms = parameters.commit_window_ms + parameters.reveal_window_ms
    replay_ms = replay_tokens / spec.batch_token_count * parameters.evaluation_time_ms
    audit_share = min(1, round_ms / replay_ms)  # of the budget, for which a round leaves time

    def count_vesting_rounds(audit_size: int, speedup: int = 1) -> int:
        audit_count = compute_audits_per_round(parameters, count, audit_size)
        return math.ceil(deployment.worker_count / (audit_count * audit_share * speedup))

    update_count = compute_updates_per_validator(parameters, count, deployment.worker_count)
    peak_share_per_s = 2 * BURST_SHARE / (parameters.reveal_window_ms / 4000)
    download_size = update_count * compute_read_size(parameters, deployment.update_size)
    validator_rate = download_size * peak_share_per_s
    round_size = deployment.worker_count * deployment.update_size
    replica_count = min(parameters.replica_count, deployment.storage_count or math.inf)
    receive_rate = replica_count * round_size * peak_share_per_s
    send_rate = receive_rate * (1 - 1 / replica_count)
    send_rate += count * min(validator_rate, parameters.validator_bytes_per_s)
    storage_rate = BUSIEST_NODE_FACTOR * max(receive_rate, send_rate)
    required_count = math.ceil(storage_rate / parameters.storage_bytes_per_s)
    receiver_count = math.ceil(BUSIEST_NODE_FACTOR * receive_rate / MAX_RECEIVE_BYTES_PER_S)
    required_count = max(parameters.replica_count, required_count, receiver_count)
    storage_count = deployment.storage_count or required_count
    return Plan(
        capacity=capacity,
        leaf_count=leaf_count,
        wrong_score_probability_per_task=min(1, leaf_risk + vote_risk),
        wrong_score_probability_per_round=(
            1 - (1 - leaf_risk) ** leaf_count * (1 - vote_risk) ** vote_count
        ),
        updates_per_validator=update_count,
        evaluations_per_validator=(
            (token_count + audit_share * replay_tokens) / spec.batch_token_count
            + math.ceil(loss_count * jury_share)
        ),
        tokens_per_update=evidence.tokens_per_update,
        shard_sequence_count=procedure.shard_sequence_count,
        held_out_batch_count=evidence.gradient_batch_count + 1,
        newcomer_vesting_rounds=count_vesting_rounds(parameters.audit_size, FIRST_AUDIT_SPEEDUP),
        launch_vesting_rounds=count_vesting_rounds(parameters.first_audit_size),
        bytes_per_validator=download_size,
        peak_bytes_per_s_per_validator=round(validator_rate),
        required_storage_node_count=required_count,
        peak_bytes_per_s_per_storage_node=round(storage_rate / storage_count),
        stored_bytes_per_storage_node=round(replica_count * round_size / storage_count),
        stored_bytes_per_day=round(replica_count * round_size * 86_400_000 / round_ms),
    )


def _build_spec(deployment: Deployment) -> ModelSpec:
    """Return a specification with only the batch shape, on which all token budgets depend."""
    shape = (deployment.sequence_length, deployment.batch_sequence_count)
    return ModelSpec("", {}, 0, 0, (), (), 0, *shape)


def _check_deployment(deployment: Deployment, capacity: int) -> None:
    count, quorum_size = deployment.validator_count, deployment.parameters.quorum_size
    if deployment.hostile_share + deployment.unresponsive_share >= 0.5:
        raise HearthlineError("the hostile and silent shares must sum to less than 0.5")
    if count < quorum_size:
        raise HearthlineError(
            f"no round opens with {count} validators and quorum_size {quorum_size}"
        )
    if deployment.worker_count > capacity:
        raise HearthlineError(
            f"{count:,} validators admit {capacity:,} workers, not {deployment.worker_count:,}; "
            "add validators, or raise max_workers or scoring.evaluation_budget"
        )
