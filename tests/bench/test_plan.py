"""Scenario files, and the placement and schedules that follow from them."""

from pathlib import Path

import numpy as np
import pytest

from hearthline.bench.faults import build_fault_schedule
from hearthline.bench.prepare import build_host_config, prepare_run
from hearthline.bench.scenario import PlacementOptions, read_scenario
from hearthline.bench.schedule import compute_reveal_schedule
from hearthline.protocol.errors import HearthlineError
from tests.support.histories import build_plan

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "benchmarks" / "scenarios"
DEDICATED = PlacementOptions(
    dedicated_coordinators=True, dedicated_storage_nodes=1, generators_per_machine=8
)


@pytest.fixture(scope="module")
def peak_load_plan():
    sizes = {"workers": 20_000, "validators": 400, "coordinators": 5}
    return build_plan(120, **sizes, attackers=0.2, colluding=0.15, paused=0.05, placement=DEDICATED)


@pytest.mark.parametrize(
    "path", sorted(SCENARIO_DIRECTORY.glob("*.toml")), ids=lambda path: path.name
)
def test_shipped_scenario_admits_all_its_workers(path):
    scenario = read_scenario(path, {})
    assert scenario.build_parameters().max_workers >= scenario.workers + 3


def test_options_override_file_with_byte_order_mark(tmp_path):
    text = "workers = 5\r\nrounds = 2\r\n[parameters]\r\ngrace_ms = 9\r\n"
    text += "scoring.evaluation_budget = 30\r\n"
    (path := tmp_path / "scenario.toml").write_bytes(text.encode("utf-8-sig"))
    scenario = read_scenario(path, {"workers": 6, "rounds": None, "scoring": "bounded"})
    parameters = scenario.build_parameters()
    assert (scenario.workers, scenario.rounds, parameters.grace_ms) == (6, 2, 9)
    assert (parameters.scoring.evaluation_budget, parameters.scoring.mode) == (30, "bounded")


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("worker = 5", "unknown field `worker`"),
        ("workers = ", "Invalid value"),
        ("attackers = 20", "attackers"),
        ("coordinators = 2", "coordinators"),
        ("colluding = 0.7\npaused = 0.7", "exceeds 1"),
        ("crash_coordinators = 2", "exceeds coordinators"),
        ("crash_storage_nodes = 4", "exceeds storage_nodes"),
        ("crash_round = 4", "rounds is 3"),
        ("reveal_window_s = 0", "reveal_window_ms"),
        ("parameters.grace = 1", "unknown field `grace`"),
        ("parameters.stake_delay_rounds = 2", "stake_delay_rounds"),
        ("init.rnak = 4", "rnak"),
        ("init.rank = 'high'", "rank"),
        ("attacker_mix.nosie = 1", "nosie"),
        ("coalition.strategy = 'unknown'", "unknown validator strategy"),
        ("coalition.factory = 'missing:build'", "cannot load factory"),
        ("faults = [{action = 'kill', target = 'storage-9', round_number = 1}]", "storage-9"),
        ("faults = [{action = 'isolate', target = 'leader', round_number = 1}]", "need root"),
    ],
)
def test_invalid_scenario_is_refused_before_any_file_is_left(tmp_path, text, expected_message):
    (path := tmp_path / "scenario.toml").write_text(text)
    with pytest.raises(HearthlineError) as error:
        prepare_run(tmp_path / "run", read_scenario(path, {}), (), print)
    assert expected_message in str(error.value).replace(str(path), "")
    assert not (tmp_path / "run").exists()


def test_dedicated_machines_run_one_server_only(peak_load_plan):
    servers = [(share.coordinators, share.storage_nodes) for share in peak_load_plan.machines[:6]]
    assert servers == [([index], []) for index in range(5)] + [([], [0])]
    for share in peak_load_plan.machines[:6]:
        assert not (share.validators or share.generators or share.probes or share.has_operator)
    assert {len(share.validators) for share in peak_load_plan.machines[6:]} == {3, 4}
    assert max(len(share.verified_rounds) for share in peak_load_plan.machines) == 1


def test_too_few_hosts_are_refused():
    with pytest.raises(HearthlineError, match="at least 7 hosts; got 6"):
        build_plan(6, coordinators=5, placement=DEDICATED)


def test_servers_on_named_hosts_listen_on_all_interfaces(peak_load_plan, tmp_path):
    config = build_host_config(peak_load_plan, tmp_path, has_free_ports=False)
    addresses = {tuple(node.listen.split(":")) for node in config.coordinators + config.storage}
    assert len(addresses) == 120
    assert all(host == "0.0.0.0" and int(port) < 16_384 for host, port in addresses)
    assert config.storage[0].url.startswith("https://host-5:")


@pytest.mark.parametrize(("workers", "attackers"), [(1, 0), (5, 1), (97, 0.3), (1000, 0.2)])
def test_generators_host_every_key_once(workers, attackers):
    plan = build_plan(7, workers=workers, attackers=attackers)
    hosted = [
        plan.get_worker_indexes(index) for share in plan.machines for index in share.generators
    ]
    assert sorted(index for indexes in hosted for index in indexes) == list(range(workers))
    assert max(map(len, hosted)) - min(map(len, hosted)) <= 1


def test_colluders_are_replaced_in_every_round(peak_load_plan):
    first, second = (set(peak_load_plan.derive_validator_keys(number)) for number in (1, 2))
    assert (len(first), len(second), len(first & second)) == (400, 400, 340)


def test_quarter_of_the_attackers_reveal_at_the_last_instant(peak_load_plan):
    lead_times_ms = compute_reveal_schedule(peak_load_plan, 1, 120_000)[
        peak_load_plan.honest_worker_count :
    ]
    assert np.sum(lead_times_ms == 1000) == pytest.approx(1000, abs=2)


def test_validator_machines_run_nothing_else():
    placement = PlacementOptions(dedicated_storage_nodes=3, validator_machines=2)
    machines = build_plan(7, storage_nodes=3, placement=placement).machines
    assert [len(share.validators) for share in machines] == [0, 0, 0, 4, 4, 0, 0]
    assert [bool(share.generators) for share in machines] == [False] * 5 + [True] * 2


def test_burst_rises_linearly_until_one_second_before_deadline():
    lead_times_ms = compute_reveal_schedule(build_plan(workers=20_000), 1, 120_000)
    assert (lead_times_ms.min(), lead_times_ms.max() <= 120_000) == (1000, True)
    counts, _ = np.histogram(lead_times_ms, bins=3, range=(1000, 30_000))
    assert counts.sum() == pytest.approx(14_000, abs=2)
    assert counts / 14_000 == pytest.approx([5 / 9, 3 / 9, 1 / 9], abs=0.02)


def test_last_reveals_are_uneven_across_machines(peak_load_plan):
    is_last = compute_reveal_schedule(peak_load_plan, 1, 120_000) <= 5000
    counts = [
        sum(is_last[peak_load_plan.get_worker_indexes(index)].sum() for index in share.generators)
        for share in peak_load_plan.machines[6:]
    ]
    assert max(counts) > 2 * np.mean(counts)


@pytest.mark.parametrize("burst", [0, 1])
def test_burst_may_hold_no_key_or_every_key(burst):
    lead_times_ms = compute_reveal_schedule(build_plan(burst=burst), 1, 8000)
    assert np.mean(lead_times_ms <= 2000) == burst


def test_fresh_honest_validators_are_paused_in_every_round(peak_load_plan, tmp_path):
    faults = build_fault_schedule(
        peak_load_plan, build_host_config(peak_load_plan, tmp_path, has_free_ports=False)
    )
    first, second = ({f.target for f in faults if f.round_number == number} for number in (1, 2))
    assert len(first) == len(second) == 20 and first != second
    assert all(name.startswith("validator-") for name in first)
    assert {"reveal_deadline", "sealed", "scored"} <= {fault.anchor for fault in faults}


def test_silent_crash_isolates_each_host_before_its_node_is_killed(tmp_path):
    plan = build_plan(
        coordinators=3,
        crash_coordinators=1,
        crash_storage_nodes=1,
        crash_silently=True,
        launcher="",
    )
    faults = build_fault_schedule(plan, build_host_config(plan, tmp_path, has_free_ports=False))
    for target in ("leader+0", "storage-0"):
        isolation, crash = (fault for fault in faults if fault.target == target)
        assert (isolation.action, crash.action) == ("isolate", "kill")
        assert isolation.offset_s == crash.offset_s == -2
        assert isolation.delay_s < crash.delay_s < isolation.duration_s
