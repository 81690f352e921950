"""Parameters that an operator may change at a round boundary."""

from typing import Annotated

import msgspec
from msgspec import Meta

from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.protocol.settings import describe_setting

MAX_MOMENTUM = 950  # keeps velocities below 2**20, so that their products fit in int32


class Parameters(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Round timing, committee sizes, admission and pay."""

    commit_window_ms: Annotated[int, describe_setting("Time to train and commit.")] = 420_000
    reveal_window_ms: Annotated[int, describe_setting("Time to upload reveals.")] = 120_000
    drain_timeout_ms: Annotated[
        int, describe_setting("Longest wait for storage nodes to log reveals that arrived in time.")
    ] = 20_000
    outage_threshold_ms: Annotated[
        int, describe_setting("A longer gap in the log is a fault, not the silence of other nodes.")
    ] = 1_000
    storage_timeout_ms: Annotated[
        int, describe_setting("A storage node without a heartbeat for this long is down.")
    ] = 3_000
    failover_ms: Annotated[
        int,
        describe_setting("Time that a worker needs to leave a failed node and repeat its message."),
    ] = 5_000
    grace_ms: Annotated[int, describe_setting("Grace period for each silent seat of a leaf.")] = 300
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
    validator_bytes_per_s: Annotated[
        int, describe_setting("Download rate of the slowest supported validator.")
    ] = 100_000_000

    committee_size: Annotated[int, describe_setting("Seats per leaf and per sum task.", 1, 64)] = 7
    quorum_size: Annotated[int, describe_setting("Matching reports that a score needs.", 1, 64)] = 4
    seats_per_validator: Annotated[int, describe_setting("Leaf seats per validator.", 1, 64)] = 8
    jury_size: Annotated[
        int, describe_setting("Seats per jury and per step candidate.", 1, 1000)
    ] = 41
    merge_fan_in: Annotated[int, describe_setting("Inputs per inner sum task.", 2, 1000)] = 8
    step_candidates: Annotated[
        tuple[Annotated[int, Meta(ge=1, le=1_000_000)], ...],
        Meta(
            description="Step sizes in thousandths; the largest that lowers the loss is taken.",
            min_length=1,
            max_length=8,
        ),
    ] = (350, 700)
    momentum: Annotated[
        int,
        describe_setting(
            "Nesterov momentum across rounds, in thousandths; 0 disables it.", 0, MAX_MOMENTUM
        ),
    ] = 900

    max_workers: Annotated[int, describe_setting("Commitments admitted per round.", 1, 10**6)] = (
        25_000
    )
    reserved_percent: Annotated[
        int,
        describe_setting("Largest share of slots held for keys paid in the last round.", 0, 100),
    ] = 80
    max_ticket_bits: Annotated[
        int, describe_setting("Hashcash difficulty of the last slot.", 0, 32)
    ] = 18
    reference_workers: Annotated[
        tuple[PublicKey, ...], Meta(description="The operator's workers that set the thresholds.")
    ] = ()

    round_reward: Annotated[int, describe_setting("Reward units per round.", 0)] = 1_000_000_000
    validator_percent: Annotated[
        int, describe_setting("Validators' share of the reward.", 0, 100)
    ] = 10
    minimum_stake: Annotated[int, describe_setting("Stake that one validator seat needs.")] = (
        1_000_000_000
    )
    stake_delay_rounds: Annotated[
        int,
        describe_setting("Rounds before new stake is drawn, and before leaving stake is free.", 0),
    ] = 2
    slash_percent: Annotated[int, describe_setting("Stake lost for a gross error.", 0, 100)] = 50

    replica_count: Annotated[
        int, describe_setting("Stored copies of each reveal and model.", 1, 9)
    ] = 3
    retention_rounds: Annotated[
        int, describe_setting("Rounds for which updates are kept; 0 keeps them forever.", 0)
    ] = 0

    scoring: ScoringConfig = msgspec.field(default_factory=ScoringConfig)

    def __post_init__(self) -> None:
        if self.quorum_size > self.committee_size:
            raise ValueError(
                f"quorum_size ({self.quorum_size}) exceeds committee_size ({self.committee_size})"
            )


def compute_write_quorum(replica_count: int, storage_node_count: int) -> int:
    """Return how many fsynced copies an acknowledgement needs."""
    return min(replica_count, storage_node_count) // 2 + 1


def compute_score_quorum(parameters: Parameters, validator_count: int) -> int:
    """Return how many matching reports a score needs; a small pool needs its majority."""
    return min(parameters.quorum_size, validator_count // 2 + 1)
