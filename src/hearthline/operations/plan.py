"""Sizes a deployment: capacity, failure probabilities, machines and pay."""

import math
from collections.abc import Collection

import msgspec
from msgspec.structs import replace

from hearthline.operations.pace_defaults import (
    compute_extended_window_ms,
    compute_unextended_shard_limit,
)
from hearthline.operations.plan_loads import (
    SECONDS_PER_DAY,
    Deployment,
    RolePlan,
    StorageLoad,
    ValidatorLoad,
    plan_coordinators,
    plan_workers,
)
from hearthline.operations.replay_defaults import (
    compute_default_shard_limit,
    estimate_replay_ms,
    list_replay_warnings,
)
from hearthline.operations.risk import (
    compute_false_weight_bound,
    compute_vote_risk,
)
from hearthline.protocol.arithmetic.previews import limit_default_shard
from hearthline.protocol.committees.audits import compute_audits_per_round, compute_failure_margin
from hearthline.protocol.committees.costs import PRODUCT_TOKEN_COUNT, count_replay_tokens
from hearthline.protocol.committees.draws import compute_committee_count
from hearthline.protocol.committees.replays import count_announced_replays, count_covered_updates
from hearthline.protocol.committees.sample_rules import plan_samples
from hearthline.protocol.committees.sizes import compute_leaf_risk
from hearthline.protocol.committees.step_search import MAX_STEP_PART_COUNT
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.ledger.audit_queue import FIRST_AUDIT_PRIORITY_FACTOR
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import GRADIENT_PASS_COST
from hearthline.protocol.scoring.rewards import compute_reward_pools
from hearthline.protocol.scoring.rules import (
    compute_capacity,
    compute_newcomer_capacity,
    compute_screening_capacity,
    plan_evidence,
)
from hearthline.protocol.site_risks import list_site_warnings
from hearthline.protocol.training.procedure import TRAINING_SHARE, ScheduleState
from hearthline.protocol.training.schedule import compute_procedure


class CertificationPlan(msgspec.Struct, frozen=True, kw_only=True):
    """What the replays of a round's own shards guarantee and cost."""

    max_false_weight_share: float  # in the long run, against the best strategy of vetted keys
    covered_worker_count: int  # up to which every update is replayed, and no sample is drawn
    sample_count: int
    auditors_per_sample: int
    replays_per_validator: int  # for samples, and for votes on keys that are not vetted
    replay_s_per_validator: float
    vetting_rounds: int  # a lower bound for the last key, when all keys are new


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """What a deployment needs and delivers. Amounts are per round unless named otherwise."""

    capacity: int
    newcomer_capacity: int  # slots for keys that are not vetted
    certification: CertificationPlan | None  # None under open training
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
    processes_per_storage_node: int
    peak_bytes_per_s_per_storage_node: int
    stored_bytes_per_storage_node: int
    stored_bytes_per_day: int
    retained_bytes: int | None  # None: updates accumulate without a limit
    peak_disk_bytes_per_s_per_storage_node: int
    storage_node_counts_by_limit: dict[str, int]
    has_previews: bool
    roles: dict[str, RolePlan]
    round_s: float
    finalization_s: float  # the part of `round_s` after the reveal deadline
    busy_s_per_validator: float
    validator_model_core_count: float  # as fast as a device with `evaluation_time_ms`
    reward_per_worker: int  # for a typical update
    max_reward_per_validator: int
    validator_percent: int
    vesting_interval_rounds: int  # between the audits of a key that has vested before
    exceeded_limits: list[str]
    warnings: list[str]  # the sites whose loss would stop the pool


def estimate_shard_size(
    spec: ModelSpec, parameters: Parameters, validator_count: int, fixed_names: Collection[str]
) -> int:
    """Return the shard size that `init` chooses on a machine with `evaluation_time_ms`.

    The commit window is exact unless `sequence_replay_us` is set.
    """
    batch_ms = GRADIENT_PASS_COST * parameters.evaluation_time_ms
    batch_count = TRAINING_SHARE * parameters.commit_window_ms / batch_ms
    size = math.ceil(batch_count * spec.batch_sequence_count)
    if parameters.training.mode == "replayed" and parameters.sequence_replay_us:
        size = min(
            size, compute_unextended_shard_limit(parameters, validator_count, fixed_names) or size
        )
    elif parameters.training.mode == "replayed":
        limit = compute_default_shard_limit(spec, parameters, validator_count, fixed_names)
        size = min(size, limit)
    return max(1, limit_default_shard(parameters, spec.value_count, size))


def _plan_certification(deployment: Deployment) -> CertificationPlan | None:
    parameters, count = deployment.parameters, deployment.validator_count
    if parameters.training.mode == "open":
        return None
    sample_count, auditor_count = plan_samples(parameters, count)
    replay_count = count_announced_replays(parameters, count, deployment.worker_count)
    covered_count = count_covered_updates(parameters, count)
    vetted_count = compute_audits_per_round(parameters, count, parameters.first_audit_size)
    return CertificationPlan(
        max_false_weight_share=compute_false_weight_bound(parameters),
        covered_worker_count=covered_count,
        sample_count=min(sample_count, deployment.worker_count),
        auditors_per_sample=auditor_count,
        replays_per_validator=replay_count,
        replay_s_per_validator=replay_count * estimate_replay_ms(deployment.spec, parameters) / 1e3,
        vetting_rounds=math.ceil(max(0, deployment.worker_count - covered_count) / vetted_count),
    )


def compute_plan(deployment: Deployment) -> Plan:
    """Return the plan of `deployment` under the reveal burst."""
    parameters, count = deployment.parameters, deployment.validator_count
    spec, worker_count = deployment.spec, deployment.worker_count
    _check_deployment(deployment)
    screening_capacity = compute_screening_capacity(spec, parameters, count)
    screened_count = min(worker_count, screening_capacity)  # the most, when the keys are new
    certification = _plan_certification(deployment)
    colluder_count = round(deployment.hostile_share * count)
    unresponsive_count = round(deployment.unresponsive_share * count)
    leaf_count = compute_committee_count(parameters, count)
    leaf_risk = compute_leaf_risk(parameters, count, colluder_count, unresponsive_count)
    vote_risk = compute_vote_risk(parameters, count, colluder_count)
    procedure = compute_procedure(parameters, ScheduleState())
    loss_count = len(procedure.step_candidates) + 2  # with step 0 and the evaluation set
    vote_count = colluder_count + loss_count * MAX_STEP_PART_COUNT

    evidence = plan_evidence(spec, parameters, count, screened_count, worker_count - screened_count)
    jury_share = min(parameters.jury_size, count) / count
    token_count = evidence.tokens_per_validator
    token_count += round(colluder_count * jury_share * evidence.tokens_per_update)
    seat_share = min(parameters.committee_size, count) / count
    token_count += round((worker_count - screened_count) * seat_share * PRODUCT_TOKEN_COUNT)
    # A round audits no key twice, so few workers leave part of the budget unused.
    audit_count = compute_audits_per_round(parameters, count, compute_failure_margin(parameters))
    replay_count = math.ceil(parameters.replays_per_validator * min(1, worker_count / audit_count))
    if certification:
        is_covered = worker_count <= certification.covered_worker_count
        replay_count = certification.replays_per_validator + (0 if is_covered else replay_count)
    token_count += replay_count * count_replay_tokens(spec, procedure.shard_sequence_count)
    evaluation_count = token_count / spec.batch_token_count + math.ceil(loss_count * jury_share)

    def count_vesting_rounds(audit_size: int, priority_factor: int = 1) -> int:
        audit_count = compute_audits_per_round(parameters, count, audit_size)
        return math.ceil(worker_count / (audit_count * math.cbrt(priority_factor)))

    validator = ValidatorLoad(deployment, evidence, screened_count)
    storage = StorageLoad(deployment, validator)
    vote_pass_count = max(len(procedure.step_candidates) * jury_share, 1 / MAX_STEP_PART_COUNT)
    finalization_s = validator.estimate_finalization_s(storage.backlog_s, vote_pass_count)
    commit_window_ms = compute_extended_window_ms(spec, parameters, count, worker_count)
    round_s = (commit_window_ms + parameters.reveal_window_ms) / 1000 + finalization_s
    rounds_per_day = SECONDS_PER_DAY / round_s
    roles = {
        "coordinator": plan_coordinators(deployment, storage.process_count, rounds_per_day),
        "storage": storage.plan_machines(rounds_per_day),
        "validator": validator.plan_machines(),
        "worker": plan_workers(deployment),
    }
    busy_s = evaluation_count * parameters.evaluation_time_ms / 1000 + validator.check_s
    limits = [*storage.list_exceeded_limits(roles["storage"]), *validator.list_exceeded_limits()]
    if busy_s > round_s:
        limits.append(
            f"a validator has {busy_s:,.0f} s of work in a round of {round_s:,.0f} s; lower "
            "--evaluation-s, replays_per_validator or shard_sequence_count"
        )
    limits += list_replay_warnings(spec, replace(parameters, max_workers=worker_count), count)
    worker_reward, validator_reward = compute_reward_pools(parameters, parameters.round_reward)
    paid_count = max(worker_count, parameters.full_reward_worker_count or screening_capacity)
    return Plan(
        capacity=compute_capacity(spec, parameters, count),
        newcomer_capacity=compute_newcomer_capacity(spec, parameters, count),
        certification=certification,
        leaf_count=leaf_count,
        wrong_score_probability_per_task=min(1, leaf_risk + vote_risk),
        wrong_score_probability_per_round=(
            1 - (1 - leaf_risk) ** leaf_count * (1 - vote_risk) ** vote_count
        ),
        updates_per_validator=validator.update_count,
        evaluations_per_validator=evaluation_count,
        tokens_per_update=evidence.tokens_per_update,
        shard_sequence_count=procedure.shard_sequence_count,
        held_out_batch_count=evidence.gradient_batch_count + 1,
        newcomer_vesting_rounds=count_vesting_rounds(
            parameters.audit_size, FIRST_AUDIT_PRIORITY_FACTOR
        ),
        launch_vesting_rounds=count_vesting_rounds(parameters.first_audit_size),
        bytes_per_validator=validator.download_size,
        peak_bytes_per_s_per_validator=roles["validator"].peak_bytes_per_s,
        required_storage_node_count=max(storage.required_counts.values()),
        processes_per_storage_node=storage.process_count // storage.machine_count,
        peak_bytes_per_s_per_storage_node=roles["storage"].peak_bytes_per_s,
        stored_bytes_per_storage_node=storage.round_size // storage.machine_count,
        stored_bytes_per_day=round(storage.round_size * rounds_per_day),
        retained_bytes=storage.retained_size,
        peak_disk_bytes_per_s_per_storage_node=round(storage.sync_rate / storage.machine_count),
        storage_node_counts_by_limit=storage.required_counts,
        has_previews=deployment.has_previews,
        roles=roles,
        round_s=round_s,
        finalization_s=finalization_s,
        busy_s_per_validator=busy_s,
        validator_model_core_count=deployment.count_model_cores(
            spec.batch_token_count, parameters.evaluation_time_ms
        ),
        validator_percent=parameters.validator_percent,
        reward_per_worker=worker_reward // paid_count,
        max_reward_per_validator=validator_reward // count,
        vesting_interval_rounds=count_vesting_rounds(parameters.audit_size),
        exceeded_limits=limits,
        warnings=_list_site_warnings(deployment, roles),
    )


def _list_site_warnings(deployment: Deployment, roles: dict[str, RolePlan]) -> list[str]:
    def deal_machines(role: str) -> list[str]:
        indexes = range(roles[role].machine_count)
        return [str(index % deployment.site_count + 1) for index in indexes]

    counts = deployment.validator_site_counts
    validator_sites = [str(number) for number, count in enumerate(counts, 1) for _ in range(count)]
    if len(validator_sites) > deployment.validator_count:
        raise HearthlineError(
            f"--site-validators adds up to {len(validator_sites):,}, but --validators is "
            f"{deployment.validator_count:,}"
        )
    validator_sites += [""] * (deployment.validator_count - len(validator_sites))
    sites = (deal_machines("coordinator"), deal_machines("storage"))
    return list(
        list_site_warnings(
            deployment.parameters, *sites, validator_sites if counts else deal_machines("validator")
        )
    )


def _check_deployment(deployment: Deployment) -> None:
    count, quorum_size = deployment.validator_count, deployment.parameters.quorum_size
    if deployment.hostile_share + deployment.unresponsive_share >= 0.5:
        raise HearthlineError("the hostile and silent shares must sum to less than 0.5")
    if count < quorum_size:
        raise HearthlineError(
            f"no round opens with {count} validators and quorum_size {quorum_size}"
        )
    if deployment.worker_count > (capacity := deployment.parameters.max_workers):
        raise HearthlineError(
            f"max_workers admits {capacity:,} workers, not {deployment.worker_count:,}"
        )
