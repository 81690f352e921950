"""The load that a deployment's reveal burst puts on the machines of each role."""

import math
from collections.abc import Iterator

import msgspec

from hearthline.operations import plan_rates as rates
from hearthline.protocol.arithmetic.previews import (
    CHUNK_LENGTH,
    choose_preview_format,
    compute_preview_size,
    has_previews,
)
from hearthline.protocol.committees.costs import (
    compute_read_size,
    count_replay_tokens,
    count_validator_tasks,
)
from hearthline.protocol.committees.precomputation import MAX_PRECOMPUTED_SIZE
from hearthline.protocol.genesis import ModelSpec, TensorSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.declarations import build_row_gradient_dtype
from hearthline.protocol.scoring.rules import EvidencePlan
from hearthline.protocol.training.procedure import TRAINING_SHARE
from hearthline.validator.buffers import MEMORY_LIMIT

BURST_SHARE = 0.7  # of reveals, in the last quarter of the window, at a linearly rising rate
MAX_BACKLOG_S = 30  # that a validator may need after the deadline to catch up with the burst
SECONDS_PER_DAY = 86_400
# A validator's mean (upload, download) of sums per round, in update sizes, under `range_merge`.
_SUM_TRANSFERS = (7, 9)
# Update sizes that cross a link in sequence: a sum (2), its ranges (5), their join (2), the mean to
# the relays and a voter (3), and the model to its copies and a client (6).
_FINAL_TRANSFER_COUNT = 18


class Deployment(msgspec.Struct, frozen=True, kw_only=True):
    """The inputs of a plan. The link rates and the time of an evaluation are in `parameters`."""

    worker_count: int
    validator_count: int
    update_size: int
    storage_count: int | None = None  # None: as many machines as are needed
    site_count: int = 3  # each role is dealt evenly over the sites
    validator_site_counts: tuple[int, ...] = ()  # of the first sites, instead of an even share
    storage_core_count: int = 16
    storage_disk_bytes_per_s: int = 10**9
    storage_disk_size: int | None = None  # None: as large as is needed
    validator_core_count: int = 8
    model_parameter_count: int = 1_300_000_000
    hostile_share: float = 0.15
    unresponsive_share: float = 0.05
    sequence_length: int = 128
    batch_sequence_count: int = 64
    parameters: Parameters = msgspec.field(default_factory=Parameters)

    @property
    def spec(self) -> ModelSpec:
        """A specification with only the sizes on which loads depend."""
        layout = (TensorSpec("adapter", (self.update_size // 2,)),)
        shape = (self.sequence_length, self.batch_sequence_count)
        return ModelSpec("", {}, 0, 0, (), layout, 0, *shape)

    @property
    def peak_share_per_s(self) -> float:
        """The share of a round's reveals that starts in its busiest second."""
        return 2 * BURST_SHARE / (self.parameters.reveal_window_ms / 4000)

    @property
    def packed_size(self) -> int:
        """The bytes of a standard worker's file. Disks are sized for plain ones."""
        is_packed = self.spec.value_count >= CHUNK_LENGTH
        return round(self.update_size * (rates.PACKED_SHARE if is_packed else 1))

    @property
    def has_previews(self) -> bool:
        """Whether committees read previews instead of whole updates."""
        return has_previews(self.parameters, self.spec.value_count)

    def count_model_cores(self, token_count: int, duration_ms: float) -> float:
        """Return the CPU cores that pass `token_count` tokens through the model in that time."""
        cpu_s = token_count * self.model_parameter_count * rates.CPU_S_PER_TOKEN_AND_PARAMETER
        return 1000 * cpu_s / duration_ms


class RolePlan(msgspec.Struct, frozen=True, kw_only=True):
    """What each machine of one role needs."""

    machine_count: int
    peak_core_count: float
    memory_bytes: int
    disk_bytes: int
    disk_bytes_per_day: int = 0  # growth that nothing deletes
    peak_bytes_per_s: int  # of the link, in its busier direction


def compute_backlog_s(work_s: float, parameters: Parameters) -> float:
    """Return how much of `work_s`, which arrives with the reveals, remains at their deadline."""
    window_s = parameters.reveal_window_ms / 1000
    peak_load = max(1, 2 * BURST_SHARE * work_s / (window_s / 4))
    return max((peak_load - 1) ** 2 / (2 * peak_load) * window_s / 4, work_s - window_s)


def estimate_storage_memory(deployment: Deployment, process_count: int) -> int:
    """Return the memory of all storage processes, without the page cache."""
    size = rates.STORAGE_PROCESS_MEMORY
    size += deployment.validator_count * rates.STORAGE_MEMORY_PER_VALIDATOR
    return process_count * size + deployment.worker_count * rates.STORAGE_MEMORY_PER_WORKER


class ValidatorLoad:
    """The mean load of a validator in one round."""

    def __init__(self, deployment: Deployment, evidence: EvidencePlan, screened_count: int) -> None:
        self._deployment = deployment
        parameters, size, spec = deployment.parameters, deployment.update_size, deployment.spec
        self.update_count = count = count_validator_tasks(
            parameters, deployment.validator_count, deployment.worker_count
        )
        uploads, downloads = _SUM_TRANSFERS
        self.update_counts = {True: screened_count, False: deployment.worker_count - screened_count}
        read_size = (
            sum(
                count * total * compute_read_size(parameters, size, is_screened=is_screened)
                for is_screened, total in self.update_counts.items()
            )
            // deployment.worker_count
        )
        if deployment.has_previews:  # the others also sum the share of hostile and silent ones
            lost_share = deployment.hostile_share + deployment.unresponsive_share
            summed_size = size * deployment.worker_count / deployment.validator_count
            read_size += round(summed_size * lost_share / (1 - lost_share))
        self.upload_size, self.download_size = uploads * size, read_size + downloads * size
        pass_count = count_validator_tasks(parameters, deployment.validator_count, screened_count)
        row_count = pass_count * evidence.row_check_percent // 100
        gradients_size = row_count * build_row_gradient_dtype(spec.value_count).itemsize
        self._buffer_size = read_size + min(gradients_size, MAX_PRECOMPUTED_SIZE)
        slice_tokens = pass_count * evidence.slice_sequence_count * evidence.slice_length
        self._pass_s = slice_tokens / spec.batch_token_count * parameters.evaluation_time_ms / 1000
        self._cpu_s = read_size * rates.VALIDATOR_CPU_S_PER_BYTE
        self.check_s = self._cpu_s / deployment.validator_core_count
        link_s = self.download_size / parameters.validator_bytes_per_s
        self._link_backlog_s = compute_backlog_s(link_s, parameters)
        self._cpu_backlog_s = compute_backlog_s(self._pass_s + self.check_s, parameters)

    def estimate_finalization_s(self, storage_backlog_s: float, vote_pass_count: float) -> float:
        """Return the seconds from the reveal deadline until a client holds the new model.

        Each voter evaluates `vote_pass_count` batches once the mean exists.
        """
        parameters = self._deployment.parameters
        link_rate = min(parameters.validator_bytes_per_s, parameters.storage_bytes_per_s)
        transfer_s = _FINAL_TRANSFER_COUNT * self._deployment.update_size / link_rate
        steps_s = (
            rates.FINALIZATION_S + self._deployment.worker_count / rates.FINALIZED_WORKERS_PER_S
        )
        vote_s = rates.SLOW_VOTER_FACTOR * vote_pass_count * parameters.evaluation_time_ms / 1000
        backlog_s = max(storage_backlog_s, self._link_backlog_s, self._cpu_backlog_s)
        return steps_s + backlog_s + transfer_s + vote_s

    def plan_machines(self) -> RolePlan:
        """Return what a validator needs. Its model passes count as one core."""
        deployment, weight_count = self._deployment, self._deployment.model_parameter_count
        memory = rates.MODEL_PROCESS_MEMORY + weight_count * rates.VALIDATOR_MEMORY_PER_PARAMETER
        memory += deployment.update_size * rates.VALIDATOR_MEMORY_PER_UPDATE_BYTE
        link_share_per_s = deployment.parameters.validator_bytes_per_s / self.download_size
        arrival_share_per_s = min(deployment.peak_share_per_s, link_share_per_s)
        spilled_size = max(0, self._buffer_size - MEMORY_LIMIT)
        return RolePlan(
            machine_count=deployment.validator_count,
            peak_core_count=(self._cpu_s + self._pass_s) * arrival_share_per_s,
            memory_bytes=round(memory) + self._buffer_size - spilled_size,
            disk_bytes=round(weight_count * rates.DISK_BYTES_PER_PARAMETER) + spilled_size,
            peak_bytes_per_s=round(self.download_size * deployment.peak_share_per_s),
        )

    def list_exceeded_limits(self) -> Iterator[str]:
        """Yield a message for each resource that cannot carry the burst."""
        deployment, limit = self._deployment, f"after the reveal deadline (limit {MAX_BACKLOG_S} s)"
        if self._link_backlog_s > MAX_BACKLOG_S:
            yield (
                f"a validator's link (--validator-mbit "
                f"{deployment.parameters.validator_bytes_per_s / 125e3:.0f}) finishes its "
                f"{self.download_size / 1e9:,.1f} GB {self._link_backlog_s:,.0f} s {limit}"
            )
        if self._cpu_backlog_s > MAX_BACKLOG_S:
            yield (
                f"a validator's processor (--validator-cores {deployment.validator_core_count}, "
                f"--evaluation-s {deployment.parameters.evaluation_time_ms / 1000:g}) finishes its "
                f"{self.update_count:,} updates {self._cpu_backlog_s:,.0f} s {limit}"
            )


class StorageLoad:
    """The load of all storage machines, and the number of machines that each resource needs."""

    def __init__(self, deployment: Deployment, validator: ValidatorLoad) -> None:
        self._deployment = deployment
        parameters, peak_share = deployment.parameters, deployment.peak_share_per_s
        copy_count = min(parameters.replica_count, deployment.storage_count or 2**31)
        self._copy_count = copy_count
        revealed_size = deployment.worker_count * deployment.update_size
        self.round_size = copy_count * revealed_size
        round_limits = (parameters.retention_rounds, parameters.max_rounds)
        self.retained_size = self.round_size * min(filter(None, round_limits), default=0) or None

        upload_size = deployment.validator_count * validator.upload_size
        cpu_s = deployment.worker_count * rates.STORAGE_CPU_S_PER_REVEAL
        packed_size = deployment.worker_count * deployment.packed_size
        written_size = copy_count * packed_size + upload_size
        copied_size = (copy_count - 1) * packed_size
        if deployment.has_previews:
            value_count = deployment.spec.value_count
            written_size += sum(
                count * compute_preview_size(item, value_count, 0)
                for is_screened, count in validator.update_counts.items()
                if (item := choose_preview_format(parameters, value_count, is_screened=is_screened))
            )
            cpu_s += revealed_size * rates.PREVIEW_CPU_S_PER_BYTE
        cpu_s += written_size * rates.STORAGE_CPU_S_PER_WRITTEN_BYTE
        read_rate = min(validator.download_size * peak_share, parameters.validator_bytes_per_s)
        read_rate *= deployment.validator_count
        receive_rate = (packed_size + upload_size) * peak_share
        factor = rates.BUSIEST_NODE_FACTOR
        self._written_size = written_size
        self.sync_rate = factor * copy_count * packed_size * peak_share  # only updates are fsynced
        self._link_rate = factor * (copied_size * peak_share + max(receive_rate, read_rate))
        loopback_cores = cpu_s * peak_share + read_rate * rates.STORAGE_CPU_S_PER_READ_BYTE
        self._cores = factor * rates.NETWORK_CPU_FACTOR * loopback_cores
        # By option: the load of all machines, and the capacity of one, in the option's unit.
        self._loads = {
            "--storage-mbit": (self._link_rate / 125e3, parameters.storage_bytes_per_s / 125e3),
            "--storage-cores": (self._cores, deployment.storage_core_count),
            "--storage-disk-mb-s": (
                self.sync_rate / 1e6,
                deployment.storage_disk_bytes_per_s / 1e6,
            ),
        }
        busy_machine_count = max(load / limit for load, limit in self._loads.values())
        if (disk_size := deployment.storage_disk_size) and self.retained_size:
            self._loads["--storage-disk-tb"] = (
                factor * self.retained_size / 1e12,
                disk_size / 1e12,
            )
        counts = {name: math.ceil(load / limit) for name, (load, limit) in self._loads.items()}
        self.required_counts = {"replica_count": parameters.replica_count} | counts
        self.machine_count = deployment.storage_count or max(self.required_counts.values())
        peak_load = rates.SLOWEST_NODE_FACTOR * busy_machine_count / self.machine_count
        self.backlog_s = compute_backlog_s(peak_load / peak_share, parameters)
        busy_core_count = min(self._cores / self.machine_count, deployment.storage_core_count)
        self.process_count = self.machine_count * math.ceil(busy_core_count)

    def plan_machines(self, rounds_per_day: float) -> RolePlan:
        """Return what the busiest storage machine needs, with one process per busy core."""
        count = self.machine_count
        share = min(rates.BUSIEST_NODE_FACTOR / count, 1 / min(count, self._copy_count))
        daily_size = 0 if self.retained_size else self.round_size * rounds_per_day
        memory = estimate_storage_memory(self._deployment, self.process_count) / count
        return RolePlan(
            machine_count=count,
            peak_core_count=self._cores / count,
            memory_bytes=round(memory + share * self._written_size),  # with the page cache
            disk_bytes=round(share * ((self.retained_size or 0) + self._written_size)),
            disk_bytes_per_day=round(share * daily_size),
            peak_bytes_per_s=round(self._link_rate / count),
        )

    def list_exceeded_limits(self, machines: RolePlan) -> Iterator[str]:
        """Yield a message for each resource of `machines` that cannot carry the load."""
        count, disk_size = self.machine_count, self._deployment.storage_disk_size
        parameters, size = self._deployment.parameters, self._deployment.update_size
        if 1000 * size > parameters.storage_bytes_per_s * parameters.reveal_window_ms:
            yield "a link of --storage-mbit cannot receive one update in reveal_window_ms"
        if self.process_count > rates.MAX_STORAGE_PROCESS_COUNT:
            yield (
                f"coordinators serve {rates.MAX_STORAGE_PROCESS_COUNT:,} storage processes, not "
                f"{self.process_count:,}; use larger machines, or raise reveal_window_ms"
            )
        for name, (load, limit) in self._loads.items():
            if count < self.required_counts[name]:
                yield (
                    f"{count:,} storage nodes need {name} {math.ceil(load / count)}, not "
                    f"{limit:g}; or use --storage-nodes {self.required_counts[name]}"
                )
        if disk_size and machines.disk_bytes_per_day:
            yield (
                f"updates fill --storage-disk-tb {disk_size / 1e12:g} after "
                f"{disk_size / machines.disk_bytes_per_day:,.1f} days; "
                "set retention_rounds or max_rounds, or use an object store"
            )


def plan_coordinators(
    deployment: Deployment, storage_process_count: int, rounds_per_day: float
) -> RolePlan:
    """Return what each of the fewest coordinators that survive a crash needs."""
    count = deployment.worker_count
    reveal_rate = count * deployment.peak_share_per_s
    round_size = count * rates.COORDINATOR_DISK_BYTES_PER_UPDATE
    busy_cores = reveal_rate * rates.COORDINATOR_CPU_S_PER_REVEAL
    stream_cores = storage_process_count * rates.COORDINATOR_CORES_PER_STORAGE_PROCESS
    machine_count = 3 if stream_cores <= 1 else 5  # half of each loop of two survivors
    return RolePlan(
        machine_count=machine_count,
        peak_core_count=rates.COORDINATOR_IDLE_CORES + busy_cores + stream_cores / machine_count,
        memory_bytes=rates.COORDINATOR_MEMORY + count * rates.COORDINATOR_MEMORY_PER_WORKER,
        disk_bytes=round_size,
        disk_bytes_per_day=round(round_size * rounds_per_day),
        peak_bytes_per_s=round(reveal_rate * rates.COORDINATOR_BYTES_PER_REVEAL),
    )


def plan_workers(deployment: Deployment) -> RolePlan:
    """Return what a worker needs to train a whole shard, and to upload within the burst."""
    weight_count, parameters = deployment.model_parameter_count, deployment.parameters
    token_count = count_replay_tokens(deployment.spec, parameters.training.shard_sequence_count)
    training_ms = TRAINING_SHARE * parameters.commit_window_ms
    memory = rates.MODEL_PROCESS_MEMORY + weight_count * rates.WORKER_MEMORY_PER_PARAMETER
    return RolePlan(
        machine_count=deployment.worker_count,
        peak_core_count=max(1, deployment.count_model_cores(token_count, training_ms)),
        memory_bytes=round(memory),
        disk_bytes=round(weight_count * rates.DISK_BYTES_PER_PARAMETER),
        peak_bytes_per_s=deployment.update_size * 4000 // parameters.reveal_window_ms,
    )
