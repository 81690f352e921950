"""The state that outlasts a round."""

from collections.abc import Iterable, Mapping
from typing import Literal

import msgspec
from msgspec.structs import replace

from hearthline.protocol.batch_usage import BatchUsage
from hearthline.protocol.committees.records import AuditRequest
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.genesis import (
    BlobRef,
    Configuration,
    DataSegment,
    Genesis,
    Job,
    ModelSpec,
    StorageNode,
    count_training_sequences,
)
from hearthline.protocol.ledger.vesting import VestingLedger
from hearthline.protocol.membership import Membership
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import JobProgress, Stake
from hearthline.protocol.rounds.established import EstablishedWorkers
from hearthline.protocol.rounds.fallback import FallbackState
from hearthline.protocol.rounds.slow_links import SlowLinks
from hearthline.protocol.rounds.storage_health import StorageHealth
from hearthline.protocol.scoring.measurements import Measurement, Reference
from hearthline.protocol.scoring.rules import compute_gradient_batch_count
from hearthline.protocol.training.procedure import ReplayTest, ScheduleState
from hearthline.protocol.training.stopping import TrainingProgress
from hearthline.protocol.version import PROTOCOL_VERSION

EVALUATION_BLOCKER = "validators to compare the latest model with target_loss"


class PoolState(msgspec.Struct, kw_only=True):
    """The content of a checkpoint."""

    format_version: Literal[4] = 4
    protocol_version: int = PROTOCOL_VERSION  # a lower one opens no round until it is upgraded
    later_jobs: tuple[Job, ...] = ()  # from job 2 on
    ended_jobs: tuple[JobProgress, ...] = ()  # all but the latest
    sequence_times_ms: tuple[int, ...] = ()  # by ended job: the time to replay one sequence
    time_ms: int = 0
    status_version: int = 0
    final_round_number: int = 0
    next_round_number: int = 1
    lost_rounds: tuple[tuple[int, int], ...] = ()  # (first, last) of the rounds of each restore
    previous_digest: Digest
    model: BlobRef
    velocity: BlobRef | None = None
    final_mean: BlobRef | None = None  # of round `final_round_number`
    parameters: Parameters
    reference: Reference
    self_test: tuple[Measurement, ...] = ()  # of job 1, like `replay_test`
    replay_test: ReplayTest | None = None
    schedule: ScheduleState = msgspec.field(default_factory=ScheduleState)
    progress: TrainingProgress = msgspec.field(default_factory=TrainingProgress)
    is_paused: bool = False
    awaits_validators: bool = False  # round 1 waits for their self-tests
    awaits_job: bool = False
    stakes: dict[PublicKey, Stake]
    deposit_ids: list[str] = []
    deposit_keys: dict[str, PublicKey] = {}  # by deposit ID
    storage_nodes: tuple[StorageNode, ...] = ()
    storage_version: int = 0
    membership: Membership = msgspec.field(default_factory=Membership)
    storage_health: StorageHealth = msgspec.field(default_factory=StorageHealth)
    slow_links: SlowLinks = msgspec.field(default_factory=SlowLinks)
    data: tuple[DataSegment, ...]
    restored_round_reward: int = 0  # the highest `round_reward` since a restore; 0 without one
    storage_loss_round: int = 0  # the last round before a restore that lacked the storage's disks
    batch_usage: BatchUsage = msgspec.field(default_factory=BatchUsage)
    ticket_bits: int = 0  # the price that demand has set; `min_ticket_bits` applies if higher
    established: EstablishedWorkers = msgspec.field(default_factory=EstablishedWorkers)
    vesting: VestingLedger = msgspec.field(default_factory=VestingLedger)
    fallback: FallbackState = msgspec.field(default_factory=FallbackState)
    audit_warning: str | None = None  # as of the last final round
    settled_rounds: list[int] = []  # the last round of each recorded settlement

    @property
    def job_number(self) -> int:
        """The job of the next round."""
        return len(self.later_jobs) + 1

    @property
    def job_digest(self) -> Digest | None:
        """The `Job.digest` of the next round's job."""
        return self.later_jobs[-1].digest if self.later_jobs else None

    @property
    def batches_per_round(self) -> int:
        """The most held-out batches that a round uses: the gradient's, and one for the step."""
        return self.parameters.scoring.gradient_batch_count + 1

    @property
    def remaining_round_count(self) -> int:
        """The fewest rounds that the unused held-out batches serve, with any validators."""
        return self.batch_usage.count_usable_batches(self.data) // self.batches_per_round

    def forecast_round_count(self, spec: ModelSpec, validator_count: int | None = None) -> int:
        """Return the rounds that those batches serve, by default with the active validators.

        Few validators use fewer than `batches_per_round`, but a round opens only with that many.
        """
        if self.protocol_version == 1:
            return self.remaining_round_count
        validator_count = validator_count or len(self.get_active_validators())
        used_count = compute_gradient_batch_count(spec, self.parameters, validator_count) + 1
        spare_count = self.batch_usage.count_usable_batches(self.data) - self.batches_per_round
        return max(0, spare_count // used_count + 1)

    @property
    def awaits_evaluation(self) -> bool:
        """Whether `target_loss` needs the loss of the latest model."""
        is_new = self.progress.evaluated_digest != self.model.digest
        return bool(is_new and self.parameters.target_loss and self.progress.trained_round_count)

    @property
    def has_unsettled_pay(self) -> bool:
        """Whether a round without training would audit or release pay."""
        vesting = self.vesting
        return vesting.needs_audits or any(map(self.established.is_proven, vesting.waived_amounts))

    def find_job_number(self, round_number: int) -> int:
        """Return the job of round `round_number`."""
        return 1 + sum((job.last_round or 0) < round_number for job in self.ended_jobs)

    def list_jobs(self, genesis: Genesis) -> tuple[Job, ...]:
        """Return all jobs in order."""
        return (genesis.build_first_job(self.self_test, self.replay_test), *self.later_jobs)

    def list_job_progress(self, open_batch_count: int = 0) -> tuple[JobProgress, ...]:
        """Return each job's progress, if an open round can still take `open_batch_count`."""
        first_round = (self.ended_jobs[-1].last_round or 0) + 1 if self.ended_jobs else 1
        counts = tuple(max(0, count - open_batch_count) for count in self.count_unused_batches())
        return (
            *self.ended_jobs,
            JobProgress(self.job_number, first_round, None, self.data, counts),
        )

    def list_all_segments(self) -> list[DataSegment]:
        """Return the data segments of all jobs."""
        return [segment for job in self.list_job_progress() for segment in job.data]

    def add_replay_time(self, request: AuditRequest) -> AuditRequest:
        """Time the audit of an earlier job by that job's model, or else it could seem stalled."""
        if (number := self.find_job_number(request.target.round_number)) == self.job_number:
            return request
        time_ms = self.sequence_times_ms[number - 1]
        return replace(request, work_ms=time_ms * request.target.shard.sequence_count)

    def reset_training(self) -> None:
        """Set what rounds learn to the start of the latest job, which is not job 1."""
        job, progress = self.later_jobs[-1], self.progress
        assert job.reference is not None
        self.model, self.velocity, self.final_mean = job.initial_model, None, None
        self.reference, self.schedule = job.reference, ScheduleState()
        progress.trained_round_count = progress.plateau_round_count = 0
        progress.loss = progress.plateau_loss = None

    def count_unused_batches(self) -> list[int]:
        """Return for each segment how many of its last held-out batches no round has used."""
        return [self.batch_usage.count_unused_batches(segment) for segment in self.data]

    def skip_batches(self, count: int) -> None:
        """Mark `count` batches as used, including those of segments that are added later."""
        usage = self.batch_usage
        for segment in self.data:
            skipped_count = min(count, usage.count_unused_batches(segment))
            used_count = usage.get_used_count(segment) + skipped_count
            usage.raise_used_counts({segment.held_out_root: used_count})
            count -= skipped_count
        usage.lost_batch_count += count

    def get_slow_storage_nodes(self) -> tuple[str, ...]:
        """Return the storage nodes whose link is slow."""
        return self.slow_links.get_slow_nodes(self.storage_nodes, self.time_ms)

    def get_congested_storage_nodes(self) -> tuple[str, ...]:
        """Return the storage nodes whose downlink delays uploads, if workers cannot avoid them."""
        return self.slow_links.get_congested_nodes(self.storage_nodes, self.time_ms)

    def get_active_validators(self) -> tuple[PublicKey, ...]:
        """Return the validators of the next round, sorted.

        Waiting stake is drawn at once if the quorum needs it: no round would end its delay.
        """
        keys = [key for key, stake in sorted(self.stakes.items()) if self.is_stake_active(stake)]
        due_keys = [key for key in keys if self.stakes[key].first_round <= self.next_round_number]
        return tuple(due_keys if len(due_keys) >= self.parameters.quorum_size else keys)

    def advance_round_number(self) -> None:
        """Record that round `next_round_number` has opened, which ends its validators' delays."""
        for key in self.get_active_validators():
            if self.stakes[key].first_round > self.next_round_number:
                self.stakes[key] = replace(self.stakes[key], first_round=self.next_round_number)
        self.next_round_number += 1

    def get_stop_reason(self) -> str | None:
        """Return why the next round cannot train, if it cannot."""
        batch_count = sum(item.held_out_batch_count for item in self.data if not item.is_withdrawn)
        can_reuse = self.parameters.reuse_held_out and batch_count >= self.batches_per_round
        has_training_data = count_training_sequences(self.data) > 0
        if not (self.remaining_round_count or can_reuse) or not has_training_data:
            if sum(self.count_unused_batches()) >= self.batches_per_round:
                return "the added data has no unused held-out batch; add more data, or withdraw it"
            is_replayed = self.parameters.training.mode == "replayed"
            if is_replayed and has_training_data and batch_count >= self.batches_per_round:
                return "no unused held-out batch is left; add data, or set reuse_held_out=true"
            return "no unused held-out batch or no training data is left; add data to continue"
        return self.progress.get_stop_reason(self.parameters)

    def get_opening_blocker(self) -> str | None:
        """Return what the next round is waiting for, if it cannot open."""
        if self.protocol_version != PROTOCOL_VERSION:
            return "the operator to run `hearthline pool upgrade`"
        if self.is_paused:
            return "the operator to resume the paused pool"
        if self.awaits_job:
            return "`hearthline pool start-job` to finish; `hearthline pool resume` ends the wait"
        if not self.storage_nodes:
            return "a storage node to be registered"
        if self.awaits_validators:
            return "the validators to start; `hearthline pool resume` opens round 1 now"
        if (stop_reason := self.get_stop_reason()) and not self.has_unsettled_pay:
            return f"the operator: {stop_reason}"
        count, quorum_size = len(self.get_active_validators()), self.parameters.quorum_size
        if count < quorum_size and any(stake.unconfirmed for stake in self.stakes.values()):
            return f"{quorum_size} validators (quorum_size); run `hearthline pool confirm-stakes`"
        if count < quorum_size:
            return f"{quorum_size} validators (quorum_size) with active stake; the pool has {count}"
        return EVALUATION_BLOCKER if self.awaits_evaluation else None

    def retire_validator(self, key: PublicKey) -> Refusal | None:
        """Stop drawing `key` and start the delay after which its stake is free."""
        stake = self.stakes.get(key)
        if stake is None:
            return Refusal(ErrorCode.NOT_FOUND, f"key {key} has no stake")
        if (current := stake.unconfirmed or stake).release_round is None:
            retired = replace(current, release_round=self.get_delayed_round())
            self.stakes[key] = replace(stake, unconfirmed=retired) if stake.unconfirmed else retired
        return None

    def revoke_stakes(self, keys: Iterable[PublicKey]) -> None:
        """Make the stakes of `keys` neither drawn nor returnable until `ConfirmStakes`."""
        for key in keys:
            stake = self.stakes[key]
            self.stakes[key] = Stake(0, stake.first_round, self.next_round_number, False, stake)

    def slash_validator(self, key: PublicKey, percent: int) -> int:
        """Eject `key`, take `percent` of its stake, and return the amount taken."""
        self.retire_validator(key)
        stake = self.stakes[key]
        amount = stake.amount * percent // 100
        self.stakes[key] = replace(stake, amount=stake.amount - amount, is_ejected=True)
        return amount

    def add_lost_payments(self, amounts: Mapping[PublicKey, int]) -> None:
        """Count `amounts`, which settlements paid for lost rounds, toward claims and refunds."""
        deferred_amount = self.vesting.deferred_amount
        self.vesting.add_lost_payments(amounts)
        self.progress.claimed_amount -= deferred_amount - self.vesting.deferred_amount

    def count_lost_payouts(self, paid_round: int) -> None:
        """Spend the most that exports up to `paid_round` can have paid, if a restore lost it."""
        for first, last in self.lost_rounds:
            if first <= paid_round <= last:
                progress = self.progress
                reward = max(self.parameters.round_reward, self.restored_round_reward)
                progress.spent_amount += (paid_round - first + 1) * reward
                progress.spent_amount += progress.reserved_amount  # they may have refunded it
                progress.prepaid_amounts = self.vesting.sum_amounts_by_key()
                self.vesting.refunds.prepay_restored_claims()

    def is_stake_active(self, stake: Stake) -> bool:
        """Return whether `stake` is unretired and at least `minimum_stake`."""
        return stake.release_round is None and stake.amount >= self.parameters.minimum_stake

    def get_delayed_round(self) -> int:
        """Return the round from which a deposit or a retirement takes effect."""
        return self.next_round_number + self.parameters.stake_delay_rounds


def build_initial_state(
    genesis: Genesis, pool_id: Digest, configuration: Configuration
) -> PoolState:
    """Return the state before the first log entry."""
    return PoolState(
        protocol_version=genesis.format_version,
        previous_digest=pool_id,
        model=genesis.initial_model,
        parameters=configuration.parameters,
        reference=configuration.reference,
        self_test=configuration.self_test,
        replay_test=configuration.replay_test,
        stakes={key: Stake(amount, 1) for key, amount in genesis.stakes.items()},
        data=(genesis.data,),
    )


def decode_state(checkpoint: bytes) -> PoolState:
    """Decode the result of `StateMachine.get_checkpoint`."""
    return msgspec.msgpack.decode(checkpoint, type=PoolState)
