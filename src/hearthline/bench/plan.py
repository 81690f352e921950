"""The run plan: which machine runs which role, and the keys that every machine derives."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import psutil
from nacl.signing import SigningKey

from hearthline.bench.scenario import Scenario
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_atomically
from hearthline.protocol.crypto import PublicKey, get_public_key, hash_tagged
from hearthline.protocol.errors import HearthlineError

PLAN_FILE = "plan.json"
REFERENCE_COUNT = 3


class MachineShare(msgspec.Struct, omit_defaults=True):
    """The indexes of the nodes and clients that one machine runs."""

    host: str
    site: str = ""
    coordinators: list[int] = msgspec.field(default_factory=list)
    storage_nodes: list[int] = msgspec.field(default_factory=list)
    validators: list[int] = msgspec.field(default_factory=list)
    references: list[int] = msgspec.field(default_factory=list)
    generators: list[int] = msgspec.field(default_factory=list)
    probes: list[int] = msgspec.field(default_factory=list)
    verified_rounds: list[int] = msgspec.field(default_factory=list)
    has_operator: bool = False


class RunPlan(msgspec.Struct, frozen=True, kw_only=True):
    """A scenario placed on machines.

    Worker indexes below `honest_worker_count` are honest, as are validator indexes below
    `honest_validator_count`. A colluding index has a new key in every round.
    """

    format_version: Literal[1] = 1
    run_id: str
    scenario: Scenario
    machines: list[MachineShare]

    @property
    def honest_worker_count(self) -> int:
        """The number of worker keys that train honestly."""
        return self.scenario.workers - self.scenario.attacker_count

    @property
    def honest_validator_count(self) -> int:
        """The number of validators that do not collude."""
        return self.scenario.validators - self.scenario.colluder_count

    def derive_key(self, *labels: object) -> SigningKey:
        """Return the signing key that `labels` name in this scenario."""
        return SigningKey(bytes.fromhex(hash_tagged("bench-key", self.scenario.seed, *labels)))

    def create_rng(self, *labels: object) -> np.random.Generator:
        """Return a generator that is equal on every machine for equal `labels`."""
        return np.random.default_rng(int(hash_tagged("bench-rng", self.scenario.seed, *labels), 16))

    def derive_worker_key(self, worker_index: int) -> PublicKey:
        """Return the public key of a worker."""
        return get_public_key(self.derive_key("worker", worker_index))

    def derive_reference_keys(self) -> list[PublicKey]:
        """Return the public keys of the reference workers."""
        return [get_public_key(self.derive_key(f"reference-{i}")) for i in range(REFERENCE_COUNT)]

    def get_validator_name(self, validator_index: int, round_number: int) -> str:
        """Return the node name, which is also the label of its key."""
        if validator_index < self.honest_validator_count:
            return f"validator-{validator_index}"
        return f"colluder-{round_number}-{validator_index}"

    def derive_validator_keys(self, round_number: int) -> list[PublicKey]:
        """Return the round's validator keys by validator index."""
        return [
            get_public_key(self.derive_key(self.get_validator_name(index, round_number)))
            for index in range(self.scenario.validators)
        ]

    def derive_colluder_keys(self, round_number: int) -> list[PublicKey]:
        """Return the keys of the round's colluding validators."""
        return self.derive_validator_keys(round_number)[self.honest_validator_count :]

    def get_worker_indexes(self, generator_index: int) -> list[int]:
        """Return a load generator's consecutive honest keys, then its consecutive attackers."""
        generator_count = sum(len(machine.generators) for machine in self.machines)
        workers, attackers = self.scenario.workers, self.scenario.attacker_count
        first = workers * generator_index // generator_count
        last = workers * (generator_index + 1) // generator_count
        first_attacker, last_attacker = attackers * first // workers, attackers * last // workers
        return [
            *range(first - first_attacker, last - last_attacker),
            *range(workers - attackers + first_attacker, workers - attackers + last_attacker),
        ]


def assign_machines(scenario: Scenario, hosts: Sequence[str]) -> list[MachineShare]:
    """Assign roles to each HOST[@SITE]: dedicated coordinators, storage, validators, the rest."""
    placement = scenario.placement
    machines = [MachineShare(*host.partition("@")[::2]) for host in hosts]
    coordinator_count = server_count = dedicated_count = 0
    if len(hosts) > 1:
        coordinator_count = scenario.coordinators if placement.dedicated_coordinators else 0
        server_count = coordinator_count + placement.dedicated_storage_nodes
        dedicated_count = server_count + placement.validator_machines
    shared = machines[dedicated_count:]
    if not shared:
        raise HearthlineError(
            f"placement dedicates {dedicated_count} machines, so it needs at least "
            f"{dedicated_count + 1} hosts; got {len(hosts)}"
        )
    coordinator_machines = machines[:coordinator_count] or shared
    for index in range(scenario.coordinators):
        coordinator_machines[index % len(coordinator_machines)].coordinators.append(index)
    storage_count = scenario.storage_nodes or max(3, len(machines) - coordinator_count)
    storage_machines = machines[coordinator_count:server_count] + shared * storage_count
    for index in range(storage_count):
        storage_machines[index].storage_nodes.append(index)

    per_machine = placement.generators_per_machine or len(psutil.Process().cpu_affinity() or [0])
    for index in range(min(scenario.workers, per_machine * len(shared))):
        shared[index % len(shared)].generators.append(index)
    validator_machines = machines[server_count:dedicated_count] or shared
    for index in range(scenario.validators):
        validator_machines[index % len(validator_machines)].validators.append(index)
    for index in range(scenario.rounds):
        shared[index % len(shared)].verified_rounds.append(index + 1)
    for index in range(REFERENCE_COUNT):
        shared[~index % len(shared)].references.append(index)
    for index in range(min(placement.probe_count, len(shared))):
        shared[~index].probes.append(index)
    shared[0].has_operator = True
    return machines


def read_plan(run_directory: Path) -> RunPlan:
    """Read the plan that `bench prepare` wrote."""
    try:
        return msgspec.json.decode((run_directory / PLAN_FILE).read_bytes(), type=RunPlan)
    except (OSError, msgspec.DecodeError) as error:
        raise HearthlineError(f"{run_directory} is not a run directory: {error}") from error


@dataclass(frozen=True)
class MachineContext:
    """What every process of one machine knows."""

    run_directory: Path
    machine_index: int
    data_directory: Path
    clock_offset_s: float  # wall clock minus monotonic clock when the machine started

    def __reduce__(self) -> tuple[object, ...]:
        fields = (self.run_directory, self.machine_index, self.data_directory, self.clock_offset_s)
        return MachineContext, fields

    @cached_property
    def plan(self) -> RunPlan:
        """The run's plan."""
        return read_plan(self.run_directory)

    @cached_property
    def pool(self) -> PoolDirectory:
        """The run's pool."""
        return PoolDirectory(self.run_directory / "pool")

    @property
    def share(self) -> MachineShare:
        """What this machine runs."""
        return self.plan.machines[self.machine_index]

    @property
    def cache_directory(self) -> Path:
        """The asset cache that this machine's processes share."""
        return self.data_directory / "cache"

    @property
    def history_directory(self) -> Path:
        """Where this machine's processes record events."""
        return self.data_directory / "history"

    @cached_property
    def attacker_keys(self) -> frozenset[PublicKey]:
        """The worker keys that the coalition owns."""
        indexes = range(self.plan.honest_worker_count, self.plan.scenario.workers)
        return frozenset(map(self.plan.derive_worker_key, indexes))

    @property
    def check_delay_s(self) -> float:
        """How long checks wait after the last round, to stay out of its timed fetches."""
        return self.pool.config.parameters.reveal_window_ms / 8000

    def create_key_directory(self, name: str) -> Path:
        """Return the directory of validator or reference worker `name`, with its key in it."""
        key_path = self.data_directory / name / "key"
        if not key_path.exists():  # like a real node, one that restarts on a full disk has its key
            write_atomically(key_path, bytes(self.plan.derive_key(name)).hex().encode(), mode=0o600)
        return key_path.parent

    def get_estimate_path(self, generator_index: int) -> Path:
        """Return the file in which a ready load generator states its training time in ms."""
        return self.data_directory / f"generator-{generator_index}.estimate"
