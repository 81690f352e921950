"""Seeded random scenarios. The faults of a fault group start from one moment."""

import random
from collections.abc import Sequence
from typing import NamedTuple, get_args

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from hearthline.bench.events import ACKNOWLEDGED, CommitAttempt, CopiesChecked, RevealAttempt
from hearthline.bench.history import History
from hearthline.bench.plan import REFERENCE_COUNT
from hearthline.bench.scenario import (
    DEFAULT_LAUNCHER,
    LEADER,
    Action,
    Anchor,
    CoordinatorCount,
    Fault,
    PlacementOptions,
    RateAction,
    Scenario,
    SiteAction,
    is_host_fault,
)
from hearthline.bench.tampering import TAMPERINGS
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase

# Lower seeds keep the schedules with which their results were recorded.
FIRST_EXTENDED_SEED = 100_000
FIRST_SLOW_SEED = 200_000
FIRST_LARGE_SEED = 300_000
FIRST_SETTINGS_SEED = 400_000
REPLACEMENTS: tuple[Action, ...] = ("replace_host", "migrate_storage")

_VIRTUAL_HOST_LAUNCHER = "devtools.faults.hosts:open_virtual_hosts"
_BUCKET_LAUNCHER = "devtools.faults.hosts:open_hosts_with_bucket"
_FAULT_ROUND_COUNT = 3  # one more round follows, which needs the pool to have recovered
_STORAGE_COUNT = 4
_LARGE_STORAGE_COUNT = 7  # more than the five hosts that an upload of the log archive lists
_VALIDATOR_COUNT = 5
_DURATION_RANGE_S = (0.2, 6.0)
_NETWORK_ACTIONS: tuple[Action, ...] = (
    "isolate",
    "partition",
    "partition_inbound",
    "partition_outbound",
)
_TRANSIENT_ACTIONS: tuple[Action, ...] = (
    "kill",
    "pause",
    "power_loss",
    "full_disk",
    "slow_disk",
    "clock_step",
    *_NETWORK_ACTIONS,
)
_EXTENDED_ACTIONS: tuple[Action, ...] = (
    "isolate_inbound",
    "isolate_outbound",
    "full_disk",
    *("partial_partition", "hung_disk", "failing_disk") * 2,
)
_MAX_EXTENDED_DURATION_S = 15.0  # beyond the timeouts that detect a hung disk or a silent node
_SLOW_ACTIONS: tuple[Action, ...] = (
    *get_args(RateAction),
    *("slow_uplink", "slow_downlink", "drop_large_packets", "isolate", "isolate"),
)
_RATE_EXPONENT_RANGE = (-1.3, 1.0)  # 0.05 to 10 Mbit/s
_DISK_LOSSES: tuple[Action, ...] = ("empty_disk", "old_disk")
_BLOB_LOSSES: tuple[Action, ...] = (*_DISK_LOSSES, "corrupt_blobs", "delete_blobs", "destroy")
_OFFSET_RANGES_S: dict[Anchor, tuple[float, float]] = {
    "opened": (0.0, 1.5),
    "commit_deadline": (-0.5, 1.0),
    "reveal_deadline": (-0.7, 0.05),  # the reveal burst
    "sealed": (0.0, 0.1),
    "scored": (0.0, 0.3),
    "final": (0.0, 0.1),
}


class Step(NamedTuple):
    """One fault of a fault group."""

    action: Action
    target: str
    duration_s: float
    delay_s: float = 0.0
    rate_mbit_s: float | UnsetType = UNSET


def schedule_fault_group(
    steps: Sequence[Step], round_number: int, anchor: Anchor, offset_s: float = 0.0
) -> list[Fault]:
    """Return the faults of `steps`, which start from `offset_s` after `anchor`."""
    return [
        Fault(round_number=round_number, anchor=anchor, offset_s=offset_s, **step._asdict())
        for step in steps
    ]


def build_rollback_fault_group(disk_loss: Action, coordinator_count: int) -> list[Step]:
    """Return the faults under which an unsupervised etcd cluster loses acknowledged writes.

    A minority misses some writes. Then the majority that has them crashes, and one of its members
    returns first, without those writes, to form a quorum with the minority.
    """
    lagging_ranks = range(coordinator_count // 2 + 1, coordinator_count)
    intact_ranks = [0, *range(2, lagging_ranks.start)]
    return [
        *(Step("isolate", f"{LEADER}+{rank}", 2.0) for rank in lagging_ranks),
        *(Step("kill", f"{LEADER}+{rank}", 6.0, delay_s=1.0) for rank in intact_ranks),
        Step(disk_loss, f"{LEADER}+1", 0.5, delay_s=1.0),
    ]


def build_fault_scenario(
    faults: Sequence[Fault], coordinator_count: CoordinatorCount, seed: int = 0
) -> Scenario:
    """Return a small pool under load, with protocol violators and `faults`."""
    return Scenario(
        model="tiny",
        init={"batch_sequence_count": 16, "shard_sequence_count": 16},
        parameters={"replays_per_validator": 3, "scoring": {"evaluation_budget": 16}},
        scoring="bounded",
        seed=seed,
        workers=4 * len(TAMPERINGS),
        validators=_VALIDATOR_COUNT,
        coordinators=coordinator_count,
        storage_nodes=_STORAGE_COUNT,
        rounds=max(fault.round_number for fault in faults) + 1,
        commit_window_s=8.0,
        reveal_window_s=3.0,
        attackers=0.25,
        attacker_mix=dict.fromkeys(TAMPERINGS, 1.0),
        faults=tuple(faults),
        launcher=_VIRTUAL_HOST_LAUNCHER if any(map(is_host_fault, faults)) else DEFAULT_LAUNCHER,
        tls=seed % 4 != 3,
        stall_timeout_s=120.0,
        placement=PlacementOptions(generators_per_machine=2),
    )


def enlarge_updates(scenario: Scenario) -> Scenario:
    """Return `scenario` with updates of 2.2 MB, which are packed and have previews.

    The honest keys of an even seed are vetted, so most of their previews are folded.
    """
    return replace(
        scenario,
        init=scenario.init | {"rank": 512, "shard_sequence_count": 8},
        workers=scenario.workers // 2,
        vetted=scenario.seed % 2 == 0,
        commit_window_s=16.0,
        reveal_window_s=8.0,
        audit_fraction=0.1,
    )


def check_round_progress(history: History) -> list[str]:
    """Return a violation for each planned round without an accepted update.

    An empty round satisfies every safety property, so it tests none.
    """
    return [
        f"progress/empty_round: round {round_number} has no accepted update"
        for round_number in range(1, history.plan.scenario.rounds + 1)
        if round_number not in history.final_rounds
        or not history.final_rounds[round_number].header.accepted_count
    ]


def check_copy_coverage(history: History) -> list[str]:
    """Return a violation unless a run with drawn settings checked a round after its last fault."""
    scenario = history.plan.scenario
    fault_round = max(fault.round_number for fault in scenario.faults)
    checks = history.select_events(CopiesChecked)
    if scenario.seed < FIRST_SETTINGS_SEED or any(item.last_round > fault_round for item in checks):
        return []
    return [f"progress/copies_unchecked: no round after round {fault_round} was checked in the run"]


def is_sent_by_send_by(history: History, reveal: RevealAttempt) -> bool:
    """Return whether `reveal` started by the send-by time that the reveal window opened with."""
    if (final := history.final_rounds.get(reveal.round_number)) is None:
        return False
    if reveal.lead_ms >= history.plan.scenario.build_parameters().failover_ms:
        return True  # an early close moves the send-by time in the header
    extensions = [item for item in final.header.extensions if item.phase is Phase.REVEAL]
    send_by_ms = final.header.deadlines.send_by_ms - sum(item.duration_ms for item in extensions)
    return reveal.scheduled_pool_ms + reveal.lag_ms <= send_by_ms


def is_commit_early(history: History, commit: CommitAttempt) -> bool:
    """Return whether `commit` was sent by the final send-by time of its window."""
    final = history.final_rounds.get(commit.round_number)
    return (
        final is not None
        and commit.retry_end_pool_ms is not None
        and commit.retry_end_pool_ms
        <= max(final.header.deadlines.commit_deadline_ms, final.opening_commit_deadline_ms)
    )


def check_early_commits(history: History) -> list[str]:
    """Return a violation for each honest commit that was sent by send-by and was refused."""
    return [
        f"progress/early_commit_refused: round {commit.round_number}: "
        f"worker {commit.worker_index} got {commit.outcome}"
        for commit in history.select_events(CommitAttempt)
        if commit.worker_index < history.plan.honest_worker_count
        and commit.outcome != ACKNOWLEDGED
        and is_commit_early(history, commit)
    ]


def check_early_reveals(history: History) -> list[str]:
    """Return a violation for each honest reveal that started by send-by and was refused.

    No round is exempt: a fault of a majority must extend the window.
    """
    return [
        f"progress/early_reveal_refused: round {reveal.round_number}: "
        f"worker {reveal.worker_index} got {reveal.outcome}"
        for reveal in history.select_events(RevealAttempt)
        if reveal.worker_index < history.plan.honest_worker_count
        and reveal.outcome != ACKNOWLEDGED
        and is_sent_by_send_by(history, reveal)
    ]


def draw_scenario(seed: int) -> Scenario:
    """Return a scenario in which each round but the last has one fault group for each role.

    Disks are lost within the pool's assumptions: once per run for a minority of coordinators, and
    once for one storage node. From `FIRST_EXTENDED_SEED` on, there are further kinds of fault,
    from `FIRST_SLOW_SEED` on, slow links and disks, and from `FIRST_LARGE_SEED` on, large updates.
    From `FIRST_SETTINGS_SEED` on, the pool's settings are drawn too.
    """
    rng = random.Random(seed)
    coordinator_count = rng.choices(get_args(CoordinatorCount), weights=(1, 5, 4))[0]
    rounds = range(1, _FAULT_ROUND_COUNT + 1)
    coordinator_loss_round, storage_loss_round = rng.choices(rounds, k=2)
    faults = []
    for round_number in rounds:
        for steps in (
            _draw_coordinator_fault_group(
                rng, coordinator_count, round_number == coordinator_loss_round
            ),
            _draw_storage_fault_group(rng, round_number == storage_loss_round),
            _draw_steps(rng, "validator-", _VALIDATOR_COUNT, rng.choice((1, 2, 4))),
            _draw_steps(rng, "reference-", REFERENCE_COUNT, 1),
        ):
            if seed >= FIRST_EXTENDED_SEED:
                steps = _extend_fault_group(rng, steps)
            if seed >= FIRST_SLOW_SEED:
                steps = _slow_fault_group(rng, steps)
            faults += schedule_fault_group(steps, round_number, *_draw_moment(rng))
    scenario = build_fault_scenario(faults, coordinator_count, seed)
    if seed >= FIRST_SETTINGS_SEED:
        return _draw_settings(rng, _add_pool_wide_fault(rng, _draw_hosts(rng, scenario)))
    return enlarge_updates(scenario) if seed >= FIRST_LARGE_SEED else scenario


def _draw_hosts(rng: random.Random, scenario: Scenario) -> Scenario:
    """Give half of the pools more storage hosts, and half of the replicated ones three sites."""
    count = rng.choice([_STORAGE_COUNT, _LARGE_STORAGE_COUNT])
    indexes = rng.sample(range(count), _STORAGE_COUNT)
    names = {f"storage-{old}": f"storage-{new}" for old, new in enumerate(indexes)}
    return replace(
        scenario,
        storage_nodes=count,
        sites=rng.choice([1, 3]) if scenario.coordinators > 1 else 1,
        launcher=rng.choice([_VIRTUAL_HOST_LAUNCHER, _BUCKET_LAUNCHER]),
        faults=tuple(
            replace(fault, target=names.get(fault.target, fault.target))
            for fault in scenario.faults
        ),
    )


def _add_pool_wide_fault(rng: random.Random, scenario: Scenario) -> Scenario:
    """Add a round with a fault of a site, or with a rolling restart."""
    site_actions = get_args(SiteAction) if scenario.sites > 1 else ()
    action: Action = rng.choice([*site_actions, "rolling_restart"])
    target = f"coordinator-{rng.randrange(scenario.coordinators)}"
    step = Step(action, target, rng.uniform(_DURATION_RANGE_S[0], _MAX_EXTENDED_DURATION_S))
    faults = schedule_fault_group([step], scenario.rounds, *_draw_moment(rng))
    return replace(scenario, faults=(*scenario.faults, *faults), rounds=scenario.rounds + 1)


def _draw_settings(rng: random.Random, scenario: Scenario) -> Scenario:
    """Draw the settings that interact, and add the rounds in which storage must catch up."""
    if rng.random() < 0.25:
        scenario = enlarge_updates(scenario)
        scenario = replace(scenario, init=scenario.init | {"rank": 1024})  # over 4 MiB
    parameters = scenario.parameters | {"retention_rounds": rng.choice([0, 2])}
    if rng.random() < 0.25:
        parameters["training"] = {"mode": "open"}
    elif rng.random() < 0.5:  # the sample's replays then outlast a short commit window
        parameters["sequence_replay_us"] = 300_000 if "rank" in scenario.init else 60_000
        scenario = replace(scenario, vetted=True)
    scenario = replace(scenario, parameters=parameters)
    if rng.random() < 0.5:
        return replace(_close_windows_early(rng, scenario), rounds=scenario.rounds + 6)
    return replace(scenario, rounds=scenario.rounds + 12)


def _close_windows_early(rng: random.Random, scenario: Scenario) -> Scenario:
    """Return `scenario` with the default commit window, and with keys that all deliver early."""
    faults, offsets_s = [], dict[tuple[int, float], float]()
    for fault in scenario.faults:
        if fault.anchor == "reveal_deadline":  # move each group to where the reveals are
            moment, window_s = (fault.round_number, fault.offset_s), scenario.reveal_window_s or 0
            offset_s = offsets_s.setdefault(moment, rng.uniform(window_s * 3 / 4, window_s))
            faults.append(replace(fault, anchor="commit_deadline", offset_s=offset_s))
        else:
            faults.append(fault)
    return replace(
        scenario,
        commit_window_s=Parameters().commit_window_ms / 1000,
        reveals_early=True,
        attackers=0.0,  # a key that never delivers keeps a window open
        faults=tuple(faults),
    )


def _draw_moment(rng: random.Random) -> tuple[Anchor, float]:
    anchor: Anchor = rng.choice([*_OFFSET_RANGES_S, "reveal_deadline"])
    return anchor, rng.uniform(*_OFFSET_RANGES_S[anchor])


def _extend_fault_group(rng: random.Random, steps: list[Step]) -> list[Step]:
    """Turn half of the disk losses into a replacement, and most other faults into further kinds."""
    if losses := [step for step in steps if step.action in _BLOB_LOSSES]:
        is_storage = losses[0].target.startswith("storage-")
        action = rng.choice(REPLACEMENTS) if is_storage else "replace_host"
        return rng.choice([steps, [losses[0]._replace(action=action)]])
    actions = rng.choice([_EXTENDED_ACTIONS, (rng.choice(_EXTENDED_ACTIONS),)])
    min_s, max_s = _DURATION_RANGE_S
    max_s = rng.choice([max_s, _MAX_EXTENDED_DURATION_S])
    return [
        Step(rng.choice(actions), step.target, rng.uniform(min_s, max_s))
        if rng.random() < 0.7
        else step
        for step in steps
    ]


def _slow_fault_group(rng: random.Random, steps: list[Step]) -> list[Step]:
    """Turn half of the groups that lose no disk into slow links and disks, and silent drops."""
    if any(step.action in (*_BLOB_LOSSES, *REPLACEMENTS) for step in steps) or rng.random() < 0.5:
        return steps
    slow_steps = []
    for step in steps:
        action, rate_mbit_s = rng.choice(_SLOW_ACTIONS), 10 ** rng.uniform(*_RATE_EXPONENT_RANGE)
        duration_s = rng.uniform(_DURATION_RANGE_S[0], _MAX_EXTENDED_DURATION_S)
        has_rate = action in get_args(RateAction)
        slow_steps.append(
            Step(action, step.target, duration_s, rate_mbit_s=rate_mbit_s if has_rate else UNSET)
        )
    return slow_steps


def _draw_steps(
    rng: random.Random,
    prefix: str,
    node_count: int,
    target_count: int,
    actions: Sequence[Action] = _TRANSIENT_ACTIONS,
) -> list[Step]:
    """Draw faults for `target_count` nodes; with probability 0.5, all get the same action."""
    if rng.random() < 0.5:
        actions = [rng.choice(actions)]
    return [
        Step(rng.choice(actions), f"{prefix}{index}", rng.uniform(*_DURATION_RANGE_S))
        for index in rng.sample(range(node_count), target_count)
    ]


def _draw_coordinator_fault_group(rng: random.Random, count: int, loses_disks: bool) -> list[Step]:
    prefix, minority = f"{LEADER}+", count // 2
    crash_of_all = _draw_steps(rng, prefix, count, count, ("kill", "power_loss"))
    if loses_disks and minority:
        losses = [
            step._replace(action=rng.choice(_DISK_LOSSES)) for step in crash_of_all[:minority]
        ]
        rollback = build_rollback_fault_group(rng.choice(_DISK_LOSSES), count)
        return rng.choice([losses, losses + crash_of_all[minority:], rollback])
    leader_fault = _draw_steps(rng, prefix, 1, 1)
    subset_faults = _draw_steps(rng, prefix, count, rng.randint(1, count))
    return rng.choices([leader_fault, subset_faults, crash_of_all], weights=(3, 4, 1))[0]


def _draw_storage_fault_group(rng: random.Random, loses_blobs: bool) -> list[Step]:
    if loses_blobs:
        return _draw_steps(rng, "storage-", _STORAGE_COUNT, 1, _BLOB_LOSSES)
    return _draw_steps(rng, "storage-", _STORAGE_COUNT, rng.choice((1, 1, 2, _STORAGE_COUNT)))
