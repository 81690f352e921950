"""Benchmark scenarios: the TOML format and its validation."""

import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, Literal, get_args

import msgspec
from msgspec import UNSET, Meta, UnsetType
from msgspec.structs import replace

from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters

Fraction = Annotated[float, Meta(ge=0, le=1)]
Positive = Annotated[int, Meta(ge=1)]
NonNegative = Annotated[int, Meta(ge=0)]
Seconds = Annotated[float, Meta(ge=0, le=86_400)]
Anchor = Literal["opened", "commit_deadline", "reveal_deadline", "sealed", "scored", "final"]
CoordinatorCount = Literal[1, 3, 5]
SiteAction = Literal["isolate_site", "cut_site", "cut_site_pair"]
RateAction = Literal[
    "slow_uplink", "slow_downlink", "slow_to_clients", "throttle_writes", "throttle_reads"
]
# These actions need another `launcher`, which gives each node a virtual host.
HostAction = Literal[
    "isolate",
    "partition",
    "partition_inbound",
    "partition_outbound",
    "power_loss",
    "full_disk",
    "slow_disk",
    "clock_step",
    "isolate_inbound",
    "isolate_outbound",
    "partial_partition",
    "hung_disk",
    "failing_disk",
    "replace_host",
    "migrate_storage",
    "drop_large_packets",
    RateAction,
    SiteAction,
]
Action = Literal[
    "kill",
    "pause",
    "empty_disk",
    "old_disk",
    "destroy",
    "corrupt_blobs",
    "delete_blobs",
    "rolling_restart",
    HostAction,
]

LEADER = "leader"
DEFAULT_LAUNCHER = "hearthline.bench.nodes:MachineNodes"


class _Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A TOML table in which an unknown key is an error."""


class Fault(_Section, frozen=True, kw_only=True):
    """An action on one node, at an offset from an event of a round."""

    action: Action
    target: str  # a node name, "leader", or "leader+N" for the Nth coordinator after the leader
    round_number: Positive
    anchor: Anchor = "reveal_deadline"
    offset_s: float = 0.0
    delay_s: Seconds = 0.0  # real time between naming the target at that offset and the action
    duration_s: Seconds | None = None  # None: until the round is final
    # Of a `RateAction`. UNSET: a hundredth of `storage_bytes_per_s`.
    rate_mbit_s: Annotated[float, Meta(ge=0.001, le=100_000)] | UnsetType = UNSET

    def __post_init__(self) -> None:
        if self.rate_mbit_s is not UNSET and self.action not in get_args(RateAction):
            raise ValueError(f"rate_mbit_s does not apply to action {self.action!r}")
        if self.offset_s < 0 and not self.anchor.endswith("deadline"):
            raise ValueError(f"offset_s ({self.offset_s}) is negative for anchor {self.anchor!r}")


def is_host_fault(fault: Fault) -> bool:
    """Return whether `fault` acts on a node's network, file system or clock."""
    return fault.action in get_args(HostAction)


class CoalitionOptions(_Section, frozen=True, kw_only=True):
    """The behavior of colluding validators."""

    # Called with (strategy, validator_keys, worker_keys, seed); returns a ValidatorRound subclass.
    factory: str = "hearthline.bench.coalition.validator:build_round_class"
    strategy: str = "mixed"
    first_starving_round: Positive = 1  # from which its workers reveal at the last instant


class PlacementOptions(_Section, frozen=True, kw_only=True):
    """How roles are spread when a run has several machines."""

    dedicated_coordinators: bool = False  # each coordinator has a machine to itself
    dedicated_storage_nodes: NonNegative = 0  # this many storage nodes do, too
    validator_machines: NonNegative = 0  # this many further machines run all the validators
    generators_per_machine: Positive | None = None  # None: one per core of the preparing machine
    threads_per_validator: Positive = 1
    # Below 0, storage nodes get CPU time before the validators of their machine, which shortens the
    # seal. It needs root, so set it for machines that run nothing else (journal/scale-runs.md).
    storage_niceness: Annotated[int, Meta(ge=-20, le=0)] = 0
    probe_count: Positive = 3
    base_port: Annotated[int, Meta(ge=1024, le=15_000)] = 12_000


class Scenario(_Section, frozen=True, kw_only=True):
    """Everything that defines a run, except its machines."""

    format_version: Literal[1] = 1
    workers: Positive = 24
    validators: Positive = 8
    coordinators: CoordinatorCount = 1
    storage_nodes: Annotated[int, Meta(ge=1, le=1000)] | None = None  # None: 1 per machine, or 3
    sites: Positive = 1  # the coordinators, storage nodes and validators are dealt over them
    rounds: Positive = 3
    seed: NonNegative = 0
    tls: bool = True

    model: str = "stand-in"
    data: tuple[str, ...] = ()
    init: dict[str, Any] = msgspec.field(default_factory=dict)  # fields of ModelOptions
    parameters: dict[str, Any] = msgspec.field(default_factory=dict)  # fields of Parameters
    scoring: Literal["exact", "bounded"] | None = None  # None: the pool's default
    commit_window_s: Seconds | None = None  # None: sized from the measured training time
    reveal_window_s: Seconds | None = None
    evaluation_floor_s: Seconds = 0.0
    in_round_audits: bool = False  # sizes the audit budget and the reveal window for every update
    vetted: bool = False  # the operator vets the honest keys before round 1

    attackers: Fraction = 0.0
    attacker_mix: dict[str, Annotated[float, Meta(gt=0)]] = msgspec.field(default_factory=dict)
    burst: Fraction = 0.7
    reveals_early: bool = False  # within `reveal_window_s` of an early close of the commits
    colluding: Fraction = 0.0
    coalition: CoalitionOptions = msgspec.field(default_factory=CoalitionOptions)
    paused: Fraction = 0.0

    crash_coordinators: NonNegative = 0
    crash_storage_nodes: NonNegative = 0
    crash_round: Positive | None = None  # None: the middle round
    crash_silently: bool = False  # their hosts are isolated first, so no connection is reset
    faults: tuple[Fault, ...] = ()
    launcher: str = DEFAULT_LAUNCHER  # called with the MachineContext; yields MachineNodes
    record_alerts: bool = False  # a probe reads each coordinator's alerts and metrics every second

    link_mbit_s: Positive | None = None  # of each virtual host, or of each machine from outside
    fetch_model_per_key: bool = True  # False: once per load generator
    audit_fraction: Fraction = 1.0  # share of recorded measurements that are recomputed
    stall_timeout_s: Seconds = 1800.0  # longest wait beyond the pool's own deadlines
    placement: PlacementOptions = msgspec.field(default_factory=PlacementOptions)

    def __post_init__(self) -> None:
        if self.colluder_count + self.paused_count > self.validators:
            raise ValueError(f"colluding ({self.colluding}) plus paused ({self.paused}) exceeds 1")
        if self.crash_coordinators > self.coordinators:
            raise ValueError(
                f"crash_coordinators ({self.crash_coordinators}) exceeds "
                f"coordinators ({self.coordinators})"
            )
        last_round = max([self.crash_round or 1, *(fault.round_number for fault in self.faults)])
        if last_round > self.rounds:
            raise ValueError(f"a fault is in round {last_round}, but rounds is {self.rounds}")
        if reserved := self.parameters.keys() & {"reference_workers", "stake_delay_rounds"}:
            raise ValueError(f"parameters.{min(reserved)} is set by the benchmark")
        if self.sites == 1 and any(fault.action in get_args(SiteAction) for fault in self.faults):
            raise ValueError("a fault acts on a site, but sites is 1")
        if self.launcher == DEFAULT_LAUNCHER and (self.needs_virtual_hosts or self.crash_silently):
            raise ValueError(
                "sites, crash_silently and network, power, disk and clock faults need root, a "
                'source checkout and launcher = "devtools.faults.hosts:open_virtual_hosts"; on '
                "several machines, crash_silently and isolate need "
                'launcher = "devtools.faults.dedicated:DedicatedMachineNodes"'
            )
        self.build_parameters()

    @property
    def needs_virtual_hosts(self) -> bool:
        """Whether nodes need network namespaces, disks and clocks of their own."""
        return self.sites > 1 or any(map(is_host_fault, self.faults))

    @property
    def attacker_count(self) -> int:
        """The number of worker keys that run the attacker mix."""
        return _round_share(self.attackers, self.workers)

    @property
    def colluder_count(self) -> int:
        """The number of colluding validators in each round."""
        return _round_share(self.colluding, self.validators)

    @property
    def paused_count(self) -> int:
        """The number of honest validators that are paused in each round."""
        return _round_share(self.paused, self.validators)

    def build_parameters(self) -> Parameters:
        """Return the default parameters with this scenario's overrides."""
        fields = msgspec.to_builtins(Parameters())
        fields["max_workers"] = max(fields["max_workers"], self.workers * 5 // 4)
        fields["stake_delay_rounds"] = 0  # a fresh coalition is drawn in the next round
        fields["quorum_size"] = min(fields["quorum_size"], self.validators // 2 + 1)
        fields["max_rounds"] = self.rounds  # which the held-out data must last
        fields["plateau_rounds"] = 0  # every round has the scenario's load
        for name, value in self.parameters.items():
            is_table = isinstance(value, dict) and isinstance(fields.get(name), dict)
            fields[name] = fields[name] | value if is_table else value
        if self.commit_window_s is not None:
            fields["commit_window_ms"] = round(self.commit_window_s * 1000)
        if self.reveal_window_s is not None:
            fields["reveal_window_ms"] = round(self.reveal_window_s * 1000)
        try:
            parameters = msgspec.convert(fields, Parameters)
        except msgspec.ValidationError as error:
            raise ValueError(f"parameters: {error}") from error
        mode = self.scoring or parameters.scoring.mode
        return replace(parameters, scoring=replace(parameters.scoring, mode=mode))


def _round_share(fraction: float, total: int) -> int:
    """Round `fraction` of `total`; a fraction above 0 gives at least 1."""
    return max(1, round(fraction * total)) if fraction else 0


def read_scenario(path: Path | None, overrides: Mapping[str, object]) -> Scenario:
    """Read the scenario file at `path`, then apply the `overrides` that are not None."""
    try:
        fields = tomllib.loads(path.read_text("utf-8-sig")) if path else {}
        fields |= {name: value for name, value in overrides.items() if value is not None}
        return msgspec.convert(fields, Scenario)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        source = f"scenario {path}" if path else "options"
        raise HearthlineError(f"invalid {source}: {error}") from error
