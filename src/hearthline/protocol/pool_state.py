"""The state that outlasts a round, and the operator's entries that change it."""

from collections.abc import Iterable
from typing import Literal

import msgspec
from msgspec.structs import replace

from hearthline.protocol import entries
from hearthline.protocol.batch_usage import BatchUsage
from hearthline.protocol.committees.costs import CostModel, count_replay_tokens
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
from hearthline.protocol.scoring.decisions import FallbackReason
from hearthline.protocol.scoring.measurements import Measurement, Reference
from hearthline.protocol.stakes import check_deposit
from hearthline.protocol.training.procedure import ReplayTest, ScheduleState
from hearthline.protocol.training.stopping import TrainingProgress
from hearthline.protocol.version import PROTOCOL_VERSION

_CONCURRENT_CHANGE = Refusal(
    ErrorCode.STALE_SEQUENCE_NUMBER, "another command changed the pool first; repeat this one"
)


class PoolState(msgspec.Struct, kw_only=True):
    """The content of a checkpoint."""

    format_version: Literal[3] = 3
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
        """The number of rounds that the unused held-out batches can serve."""
        return self.batch_usage.count_usable_batches(self.data) // self.batches_per_round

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

    def start_job(
        self, entry: entries.StartJob, spec: ModelSpec, open_batch_count: int
    ) -> Refusal | None:
        """End the job of `spec`. An open round keeps its opening and its `BatchUsage`."""
        job, latest = entry.job, self.list_job_progress(open_batch_count)[-1]
        if self.protocol_version != PROTOCOL_VERSION:
            return Refusal(ErrorCode.UPGRADE_REQUIRED, "run `hearthline pool upgrade` first")
        if job.reference is None or job.replay_test is None:
            return Refusal(ErrorCode.MALFORMED, "a job needs a reference and a replay_test")
        if job.number != latest.number + 1 or len(entry.min_private_counts) != len(latest.data):
            return _CONCURRENT_CHANGE
        if any(map(int.__lt__, latest.private_batch_counts, entry.min_private_counts)):
            message = "rounds have used held-out text that the job needs; repeat the command"
            return Refusal(ErrorCode.STALE_SEQUENCE_NUMBER, message)
        parameters = entries.SetParameters(entry.parameters, previous=entry.previous)
        if refusal := self._set_parameters(parameters):
            return refusal
        self.ended_jobs += (replace(latest, last_round=self.next_round_number - 1),)
        self.later_jobs += (job,)
        time_ms = CostModel(spec, entry.previous).estimate_compute_ms(count_replay_tokens(spec, 1))
        self.sequence_times_ms += (time_ms,)
        usage = self.batch_usage
        self.batch_usage = BatchUsage(dict(usage.used_counts), usage.lost_batch_count)
        self.data, self.awaits_job = (), False
        self._add_data(job.data)
        self.reset_training()
        return None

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
        self.model, self.velocity = job.initial_model, None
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
        keys = [key for key, stake in sorted(self.stakes.items()) if self._is_active(stake)]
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
        if (stop_reason := self.get_stop_reason()) and not self.vesting.needs_audits:
            return f"the operator: {stop_reason}"
        count, quorum_size = len(self.get_active_validators()), self.parameters.quorum_size
        if count < quorum_size and any(stake.unconfirmed for stake in self.stakes.values()):
            return f"{quorum_size} validators (quorum_size); run `hearthline pool confirm-stakes`"
        if count < quorum_size:
            return f"{quorum_size} validators (quorum_size) with active stake; the pool has {count}"
        return None

    def retire_validator(self, key: PublicKey) -> Refusal | None:
        """Stop drawing `key` and start the delay after which its stake is free."""
        stake = self.stakes.get(key)
        if stake is None:
            return Refusal(ErrorCode.NOT_FOUND, f"key {key} has no stake")
        if (current := stake.unconfirmed or stake).release_round is None:
            retired = replace(current, release_round=self._get_delayed_round())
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

    def process_operator_entry(
        self, entry: entries.OperatorEntry | entries.MembershipEntry
    ) -> Refusal | None:
        """Apply one of the operator's entries to the state that outlasts a round."""
        match entry:
            case entries.SetParameters():
                return self._set_parameters(entry)
            case entries.SetPaused():
                return self._set_paused(entry.is_paused)
            case entries.SetStorageNodes():
                return self._set_storage_nodes(entry)
            case entries.SetCoordinators():
                return self.membership.set_coordinators(entry)
            case entries.SetJoinGrant():
                self.membership.set_grant(entry)
            case entries.RedeemJoinGrant():
                return self.membership.redeem_grant(entry, self.process_operator_entry)
            case entries.RegisterValidator():
                return self._register_validator(entry)
            case entries.RetireValidator():
                return self.retire_validator(entry.key)
            case entries.ConfirmStakes():
                return self._confirm_stakes(entry.keys)
            case entries.VetWorkers():
                self.established.vet_workers(entry.keys)
            case entries.AwaitJob():
                self.awaits_job = entry.is_waiting
            case entries.AddData() | entries.WithdrawData() if entry.job_number != self.job_number:
                return _CONCURRENT_CHANGE
            case entries.AddData():
                self._add_data(entry.segment)
            case entries.WithdrawData():
                return self._withdraw_data(entry.segment_index)
            case entries.RecordSettlement():
                return self._record_settlement(entry)
            case entries.UpgradeProtocol() | entries.SetProtocolVersion():
                return self._upgrade_protocol(entry)
            case entries.SkipRounds():
                self._skip_rounds(entry.next_round_number)
            case entries.SkipMixedBatches():
                roots = (segment.held_out_root for segment in self.data[1:])
                self.batch_usage.raise_used_counts(dict.fromkeys(roots, entry.batch_count))
        return None

    def _set_parameters(self, entry: entries.SetParameters) -> Refusal | None:
        if entry.is_initial and self.storage_nodes:
            return None
        if entry.previous not in (msgspec.UNSET, self.parameters):
            return _CONCURRENT_CHANGE
        if (number := entry.parameters.last_waived_round) >= self.next_round_number:
            return Refusal(ErrorCode.WRONG_ROUND, f"last_waived_round ({number}) has not opened")
        tolerance = self.parameters.audit_tolerance
        if entry.parameters.audit_tolerance != tolerance:
            self.vesting.past_tolerances.append((self.next_round_number - 1, tolerance))
        if self.restored_round_reward:  # the operator repeats the lost changes
            reward = entry.parameters.round_reward
            self.restored_round_reward = max(self.restored_round_reward, reward)
        self.parameters = entry.parameters
        return None

    def _set_paused(self, is_paused: bool) -> Refusal | None:
        if not is_paused:
            if self.protocol_version != PROTOCOL_VERSION:
                return Refusal(
                    ErrorCode.UPGRADE_REQUIRED,
                    f"the pool has protocol version {self.protocol_version}; run "
                    "`hearthline pool upgrade` before resuming it",
                )
            self.awaits_validators = self.awaits_job = False
            if self.progress.plateau_round_count >= self.parameters.plateau_rounds:
                self.progress.plateau_round_count = 0
        self.is_paused = is_paused
        return None

    def _add_data(self, segment: DataSegment) -> None:
        if all(segment.held_out_root != known.held_out_root for known in self.data):
            usage = self.batch_usage
            usage.raise_used_counts({segment.held_out_root: usage.lost_batch_count})
            self.data += (segment,)
            self.progress.defer_plateau(self.parameters)

    def _withdraw_data(self, index: int) -> Refusal | None:
        if index >= len(self.data):
            message = f"segment_index is {index}, expected 0 to {len(self.data) - 1}"
            return Refusal(ErrorCode.NOT_FOUND, message)
        segment = replace(self.data[index], is_withdrawn=True)
        self.data = (*self.data[:index], segment, *self.data[index + 1 :])
        return None

    def _record_settlement(self, entry: entries.RecordSettlement) -> Refusal | None:
        count = len(self.settled_rounds)
        if 1 <= entry.number <= count:
            return _CONCURRENT_CHANGE
        if entry.number != count + 1:
            return Refusal(ErrorCode.MALFORMED, f"number is {entry.number}, expected {count + 1}")
        settled_round = self.settled_rounds[-1] if count else 0
        last_round = entry.last_round
        is_export = entry.is_paid and not count
        is_lost = any(first <= last_round <= last for first, last in self.lost_rounds)
        if is_export and is_lost:
            last_round = min(last_round, self.final_round_number)
        if not settled_round <= last_round <= self.final_round_number:
            return Refusal(
                ErrorCode.WRONG_ROUND,
                f"last_round is {entry.last_round}, but rounds up to {settled_round} are settled "
                f"and rounds up to {self.final_round_number} are final",
            )
        self.settled_rounds.append(last_round)
        if is_export:
            self.count_lost_payouts(entry.last_round)
        self.vesting.refunds.restored_refunds = []
        return None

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

    def _upgrade_protocol(
        self, entry: entries.UpgradeProtocol | entries.SetProtocolVersion
    ) -> Refusal | None:
        if entry.protocol_version != PROTOCOL_VERSION:
            return Refusal(
                ErrorCode.UPGRADE_REQUIRED,
                f"the coordinators support protocol version {PROTOCOL_VERSION}, "
                f"not {entry.protocol_version}",
            )
        if self.protocol_version == 1:
            if isinstance(entry, entries.SetProtocolVersion):
                return Refusal(ErrorCode.MALFORMED, "a version 1 pool needs `UpgradeProtocol`")
            self._convert_version_1(entry)
        if self.protocol_version < PROTOCOL_VERSION:
            self.protocol_version, self.is_paused = PROTOCOL_VERSION, True
        return None

    def _convert_version_1(self, entry: entries.UpgradeProtocol) -> None:
        configuration = entry.configuration
        self.parameters, self.reference = configuration.parameters, configuration.reference
        self.self_test, self.replay_test = configuration.self_test, configuration.replay_test
        self.progress.spent_amount = entry.spent_amount
        self.lost_rounds = entry.lost_rounds
        row_trees = dict(enumerate(entry.row_trees))
        self.data = tuple(
            replace(segment, row_tree=row_trees.get(index, segment.row_tree))
            for index, segment in enumerate(self.data)
        )

    def _skip_rounds(self, next_round_number: int) -> None:
        skipped_count = max(0, next_round_number - self.next_round_number)
        self.next_round_number += skipped_count
        self.skip_batches(skipped_count * self.batches_per_round)
        first = max([self.final_round_number, *(last for _, last in self.lost_rounds)]) + 1
        if first < next_round_number:
            self.lost_rounds += ((first, next_round_number - 1),)
            # A lost round may have refuted a sample.
            self.fallback.start_fallback(self.parameters, FallbackReason.RESTORE)

    def _is_active(self, stake: Stake) -> bool:
        return stake.release_round is None and stake.amount >= self.parameters.minimum_stake

    def _get_delayed_round(self) -> int:
        return self.next_round_number + self.parameters.stake_delay_rounds

    def _set_storage_nodes(self, entry: entries.SetStorageNodes) -> Refusal | None:
        if not entry.nodes or len({node.name for node in entry.nodes}) < len(entry.nodes):
            return Refusal(ErrorCode.MALFORMED, "nodes must be non-empty and have unique names")
        if entry.previous not in (msgspec.UNSET, self.storage_nodes):
            return _CONCURRENT_CHANGE
        if entry.nodes != self.storage_nodes and not (entry.is_initial and self.storage_nodes):
            self.membership.revoke_storage_grants(self.storage_nodes, entry.nodes)
            self.storage_nodes = entry.nodes
            self.storage_version += 1
            self.storage_health.set_nodes(entry.nodes)
        return None

    def _register_validator(self, entry: entries.RegisterValidator) -> Refusal | None:
        if entry.deposit_id in self.deposit_ids:
            key = self.deposit_keys.get(entry.deposit_id)
            if entry.key == (key or entry.deposit_id):
                return None
            owner = f"another key, {key}" if key else "a key that an earlier release did not store"
            message = f"deposit ID {entry.deposit_id!r} is already recorded for {owner}"
            return Refusal(ErrorCode.MALFORMED, f"{message}; a new deposit needs a new ID")
        stake = self.stakes.get(entry.key, Stake(0, 0))
        if refusal := check_deposit(stake, entry, self.parameters):
            return refusal
        self.deposit_ids.append(entry.deposit_id)
        self.deposit_keys[entry.deposit_id] = entry.key
        if self._is_active(stake):
            first_round = stake.first_round
        elif sum(map(self._has_served, self.stakes.values())) >= self.parameters.quorum_size:
            first_round = self._get_delayed_round()
        else:  # without a serving quorum no round would pass, so a delay would never end
            first_round = self.next_round_number
        self.stakes[entry.key] = Stake(stake.amount + entry.amount, first_round)
        return None

    def _confirm_stakes(self, keys: tuple[PublicKey, ...]) -> Refusal | None:
        if unknown_keys := set(keys) - self.stakes.keys():
            return Refusal(ErrorCode.NOT_FOUND, f"key {min(unknown_keys)} has no stake")
        for key in keys:
            self.stakes[key] = self.stakes[key].unconfirmed or self.stakes[key]
        return None

    def _has_served(self, stake: Stake) -> bool:
        return self._is_active(stake) and stake.first_round < self.next_round_number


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
