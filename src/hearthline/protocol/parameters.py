"""Parameters that an operator may change at a round boundary."""

import re
from typing import Annotated

import msgspec
from msgspec import Meta

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.protocol.settings import describe_setting
from hearthline.protocol.training.procedure import TrainingConfig

MAX_MOMENTUM = 950  # keeps velocities below 2**20, so that their products fit in int32


class Parameters(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Round timing, committee sizes, admission and pay."""

    commit_window_ms: Annotated[int, describe_setting("Time to train and commit.")] = 420_000
    reveal_window_ms: Annotated[int, describe_setting("Time to upload reveals.")] = 120_000
    early_close_ms: Annotated[
        int,
        describe_setting(
            "Age of a round from which a window closes once every slot has delivered; 0 never.", 0
        ),
    ] = 20_000
    drain_timeout_ms: Annotated[
        int, describe_setting("Wait for a stalled storage node; each logged reveal restarts it.")
    ] = 20_000
    outage_threshold_ms: Annotated[
        int, describe_setting("A longer gap in the log is a fault, not the silence of other nodes.")
    ] = 1_000
    storage_timeout_ms: Annotated[
        int, describe_setting("A storage node without a heartbeat for this long is down.")
    ] = 3_000
    failover_ms: Annotated[
        int,
        describe_setting("Time from send-by to the deadline, in which a message can be repeated."),
    ] = 5_000
    grace_ms: Annotated[
        int, describe_setting("Grace period per silent seat of a leaf, up to three.")
    ] = 300
    task_timeout_ms: Annotated[
        int,
        describe_setting("Time beyond its estimated cost after which a task gets new validators."),
    ] = 3_000
    hedge_delay_ms: Annotated[
        int,
        describe_setting("Least delay beyond its transfer before a sum task gets more seats.", 0),
    ] = 300
    evaluation_time_ms: Annotated[
        int, describe_setting("Time that the slowest supported validator needs for one evaluation.")
    ] = 1_000
    sequence_replay_us: Annotated[
        int,
        describe_setting(
            "Time to replay a sequence; the commit window grows until a sample fits. 0: never.", 0
        ),
    ] = 0
    validator_bytes_per_s: Annotated[
        int, describe_setting("Download rate of the slowest supported validator.")
    ] = 100_000_000
    storage_bytes_per_s: Annotated[
        int, describe_setting("Link rate of the slowest storage node.")
    ] = 100_000_000

    committee_size: Annotated[
        int, describe_setting("Seats per leaf; from 7 on, a large pool adds more.", 1, 64)
    ] = 7
    quorum_size: Annotated[int, describe_setting("Reporters whose median is a score.", 1, 64)] = 4
    seats_per_validator: Annotated[
        int,
        describe_setting(
            "Leaf seats per validator; fewer, down to 4, beyond 200 committees.", 1, 64
        ),
    ] = 8
    jury_size: Annotated[
        int, describe_setting("Seats per jury and per step candidate.", 1, 1000)
    ] = 41
    min_preview_update_size: Annotated[
        int, describe_setting("Update size, in bytes, from which committees read previews.")
    ] = 2**20
    merge_fan_in: Annotated[
        int, describe_setting("Whole sums per wave that storage adds, at most.", 2, 1000)
    ] = 8
    step_candidates: Annotated[
        tuple[Annotated[int, Meta(ge=1, le=1_000_000)], ...],
        Meta(
            description="Step sizes in thousandths; the largest near the lowest loss is taken.",
            min_length=1,
            max_length=8,
        ),
    ] = (600, 1200)
    momentum: Annotated[
        int,
        describe_setting(
            "Nesterov momentum across rounds, in thousandths; 0 disables it.", 0, MAX_MOMENTUM
        ),
    ] = 800

    max_workers: Annotated[int, describe_setting("Commitments admitted per round.", 1, 10**6)] = (
        120_000
    )
    reserved_percent: Annotated[
        int, describe_setting("Largest share of slots held for keys without vested pay.", 0, 100)
    ] = 80
    slot_retention_rounds: Annotated[
        int, describe_setting("Most rounds for which past rewards hold a slot.")
    ] = 24
    min_ticket_bits: Annotated[
        int, describe_setting("Hashcash difficulty of a slot while slots are not short.", 0, 32)
    ] = 12
    draw_percent: Annotated[
        int, describe_setting("Share of the commit window before open slots are drawn.", 0, 50)
    ] = 5
    reference_workers: Annotated[
        tuple[PublicKey, ...], Meta(description="The operator's workers that set the thresholds.")
    ] = ()

    replays_per_validator: Annotated[
        int,
        describe_setting(
            "Earlier shards that a validator replays per round; the round's own come on top.",
            1,
            10_000,
        ),
    ] = 8
    first_audit_size: Annotated[
        int, describe_setting("Matching replays for a key that has no held pay to lose.", 1, 64)
    ] = 6
    audit_size: Annotated[
        int, describe_setting("Matching replays for a key that has held pay to lose.", 1, 64)
    ] = 2
    audit_tolerance: Annotated[
        float, Meta(description="Largest distance from a replay, relative to its norm.", ge=0, le=1)
    ] = 0.002
    certification_size: Annotated[
        int,
        describe_setting("Samples per round that have only honest, present auditors.", 1, 10_000),
    ] = 40
    fallback_rounds: Annotated[
        int, describe_setting("Rounds that merge only replayed updates after a false sample.")
    ] = 20
    last_waived_round: Annotated[
        int, describe_setting("Last round whose audits pass without a replay; for lost models.", 0)
    ] = 0

    total_budget: Annotated[
        int, describe_setting("Reward units of all rounds together; 0 is unlimited.", 0, 2**53)
    ] = 0
    max_rounds: Annotated[
        int, describe_setting("Rounds that train the model; 0 is unlimited.", 0)
    ] = 0
    target_loss: Annotated[
        float, Meta(description="Evaluation loss, in nats, at which training stops.", ge=0, le=1000)
    ] = 0.0
    # Lets little data last for any number of rounds. It is off because a reused batch is public,
    # and the step search can overfit it. Turn it on if the held-out data ends before the loss stops
    # falling (journal/small-pool.md).
    reuse_held_out: Annotated[
        bool,
        Meta(description="Draw used held-out batches again instead of stopping; replayed only."),
    ] = False
    plateau_rounds: Annotated[
        int, describe_setting("Trained rounds without progress that stop training; 0 never.", 0)
    ] = 20
    plateau_improvement: Annotated[
        float,
        Meta(description="Fall of the loss, in nats, that is progress.", ge=0, le=1000),
    ] = 0.002

    round_reward: Annotated[int, describe_setting("Reward units per round, at most.", 0)] = (
        1_000_000_000
    )
    reward_unit: Annotated[
        str,
        Meta(
            description="Name of the unit of all amounts and stakes, such as micro-USD; a label.",
            pattern="^([A-Za-z][A-Za-z0-9 ._/-]*[A-Za-z0-9])?$(?!\\n)",
            max_length=32,
        ),
    ] = ""
    full_reward_worker_count: Annotated[
        int,
        describe_setting(
            "Typical updates that earn all of round_reward; 0: all that can be screened.", 0
        ),
    ] = 0
    validator_percent: Annotated[
        int, describe_setting("Validators' share of round_reward, earned by their work.", 0, 100)
    ] = 10
    minimum_stake: Annotated[int, describe_setting("Stake that one validator seat needs.")] = (
        1_000_000_000
    )
    stake_delay_rounds: Annotated[
        int,
        describe_setting("Rounds before new stake is drawn, and before leaving stake is free.", 0),
    ] = 2
    slash_percent: Annotated[int, describe_setting("Stake lost for an exact error.", 0, 100)] = 50
    payout_address_pattern: Annotated[
        str, Meta(description="Regular expression that a whole payout address must match.")
    ] = r"[A-Za-z0-9][!-~]*"

    replica_count: Annotated[
        int, describe_setting("Stored copies of each reveal and model.", 1, 9)
    ] = 3
    retention_rounds: Annotated[
        int, describe_setting("Rounds for which updates are kept; 0 keeps them forever.", 0)
    ] = 0

    scoring: ScoringConfig = msgspec.field(default_factory=ScoringConfig)
    training: TrainingConfig = msgspec.field(default_factory=TrainingConfig)

    def __post_init__(self) -> None:
        if self.quorum_size > self.committee_size:
            raise ValueError(
                f"quorum_size ({self.quorum_size}) exceeds committee_size ({self.committee_size})"
            )
        if self.reuse_held_out and self.training.mode == "open":
            raise ValueError(
                'reuse_held_out needs training.mode "replayed"; workers would train on the batches'
            )
        try:
            re.compile(self.payout_address_pattern, re.ASCII)
        except (re.error, OverflowError) as error:
            raise ValueError(f"payout_address_pattern is invalid: {error}") from error


def compute_write_quorum(replica_count: int, storage_node_count: int) -> int:
    """Return the least number of fsynced copies for an acknowledgement.

    That is every copy, unless the loss of a minority of the nodes would then stop the pool.
    """
    return min(replica_count, storage_node_count // 2 + 1)
