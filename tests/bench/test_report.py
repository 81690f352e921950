import logging

import msgspec
import pytest
from msgspec.structs import replace

from hearthline.bench import events
from hearthline.bench.history import (
    OUTPUT_FILE,
    History,
    MachineOutput,
    read_history,
    read_recorded_events,
    write_output,
)
from hearthline.bench.outputs import MAX_WARNINGS_PER_NODE, read_last_warnings
from hearthline.bench.report import MAX_VIOLATIONS_PER_RULE, build_report
from hearthline.protocol.errors import HearthlineError
from hearthline.service.logs import JsonFormatter
from tests.support.histories import ATTACKER_INDEX, REWARD, build_plan, build_valid_history


def test_report_summarizes_written_output(tmp_path):
    history = build_valid_history()
    output = MachineOutput(plan=history.plan, machine_index=0, events=history.events)
    write_output(tmp_path / "machine", output)
    report = build_report(read_history([tmp_path]))
    summary = report["rounds"][0]
    expected = {
        "deadline_to_final_s": 1.7,  # the slower probe, including the extension
        "original_deadline_to_final_s": 1.7,
        "timeline_ms": {"reveal_deadline": 500, "final": 1300},
        "reveal_ack_p99_s": 0.3,  # the slowest reveal is outside the burst
        "max_evaluations_per_validator": 36.0,
        "max_bytes_per_validator": 1000,
        "max_cpu_s_per_validator": 1.5,
        "jury_count": 1,
        "colluder_count": 1,
        "honest_convicted_count": 0,
        "held_out_loss_drop": 0.25,
    }
    assert (report["violations"], report["warnings"]) == ([], [])
    assert {name: summary[name] for name in expected} == expected
    assert summary["behaviors"]["honest"]["reward"] == 3 * REWARD
    assert [summary["behaviors"][name]["vested_count"] for name in ("honest", "noise")] == [3, 0]
    assert summary["behaviors"]["noise"]["zero_reasons"] == {"no_gain": 1}
    pay = {name: (row["count"], row["mean_reward"]) for name, row in summary["validators"].items()}
    assert pay == {"honest": (6, 10), "paused": (1, 10), "colluding": (1, 0)}


@pytest.mark.parametrize(
    ("kind", "changes", "field"),
    [
        (events.CommitAttempt, {"outcome": events.NOT_TRAINED}, "missed_commit_count"),
        (
            events.RevealAttempt,
            {"outcome": "reveal_late", "lag_ms": 0},
            "timely_reveal_refused_count",
        ),
        (
            events.RevealAttempt,
            {"outcome": "reveal_late", "lag_ms": 10**6},
            "late_sent_reveal_count",
        ),
    ],
)
def test_lost_load_is_a_warning(kind, changes, field):
    history = build_valid_history()
    changed = [
        replace(event, **changes)
        if isinstance(event, kind) and event.worker_index == ATTACKER_INDEX
        else event
        for event in history.events
    ]
    report = build_report(History(history.plan, changed))
    assert [summary[field] for summary in report["rounds"]] == [1, 1]
    assert len(report["warnings"]) == 2


def test_reveal_that_its_own_link_cannot_deliver_is_not_timely():
    history = build_valid_history()
    plan = replace(history.plan, scenario=replace(history.plan.scenario, link_mbit_s=8))
    changes = {"outcome": "reveal_late", "scheduled_pool_ms": 1000, "size": 300_000}  # 0.3 s each
    changed = [
        replace(event, **changes) if isinstance(event, events.RevealAttempt) else event
        for event in history.events
    ]
    summary = build_report(History(plan, changed))["rounds"][0]
    assert (summary["timely_reveal_refused_count"], summary["late_sent_reveal_count"]) == (3, 1)
    assert summary["shared_uplink_refused_count"] == 3  # all four end together
    assert len(summary["refused_reveals"]) == 4


def test_repeated_violations_are_counted():
    history = build_valid_history()
    failures = [events.Failure("crash")] * (MAX_VIOLATIONS_PER_RULE + 5)
    violations = build_report(History(history.plan, history.events + failures))["violations"]
    assert violations == ["run/failure: crash"] * MAX_VIOLATIONS_PER_RULE + ["run/failure: 5 more"]


def test_missing_machine_output_is_a_violation(tmp_path):
    write_output(tmp_path, MachineOutput(plan=build_plan(2), machine_index=0, events=[]))
    violations = build_report(read_history([tmp_path]))["violations"]
    assert "run/failure: machine 1 has no output" in violations


def test_outputs_of_different_runs_are_refused(tmp_path):
    for index, run_id in enumerate(["first", "second"]):
        plan = replace(build_plan(2), run_id=run_id)
        write_output(tmp_path / run_id, MachineOutput(plan=plan, machine_index=index, events=[]))
    with pytest.raises(HearthlineError, match="2 runs, expected 1"):
        read_history([tmp_path])


def test_corrupt_output_is_refused(tmp_path):
    (tmp_path / OUTPUT_FILE).write_bytes(b"truncated")
    with pytest.raises(HearthlineError, match="cannot read"):
        read_history([tmp_path])


@pytest.mark.parametrize("tail", [b'["Failure","to', b"\0\0\0\n"])
def test_tail_torn_by_power_loss_is_skipped(tmp_path, tail):
    event = events.Failure("complete")
    (tmp_path / "process.jsonl").write_bytes(msgspec.json.encode(event) + b"\n" + tail)
    assert read_recorded_events(tmp_path) == [event]


def test_report_keeps_the_last_warnings_of_each_log(tmp_path):
    levels = [logging.WARNING] * MAX_WARNINGS_PER_NODE + [logging.ERROR, logging.INFO]
    records = [
        logging.LogRecord("storage", level, "", 0, f"line {index}", (), None)
        for index, level in enumerate(levels)
    ]
    lines = [JsonFormatter("storage").format(record).encode() for record in records]
    (tmp_path / "log").write_bytes(b"\n".join([*lines, b"Traceback \xff", lines[0][:20]]))
    history = build_valid_history()
    warnings = read_last_warnings("storage-0", tmp_path / "log")
    report = build_report(History(history.plan, history.events + warnings))
    expected = {f"storage-0: line {index + 1}" for index in range(MAX_WARNINGS_PER_NODE)}
    assert {line.split(" ", 1)[1] for line in report["node_warnings"]} == expected


def test_unfinished_round_has_its_timeline_connections_and_loop_load():
    loop_cpu_ms = [100] * 10 + [1000] * 2 + [100] * 8
    recorded = [
        events.ServerSample(9, "coordinator-1", index - 15, 1000, cpu_ms, {"public": 2})
        for index, cpu_ms in enumerate(loop_cpu_ms)
    ]
    recorded += [events.StageSeen(9, "score", 900), events.StageSeen(9, "score", 700)]
    (summary,) = build_report(History(build_plan(), recorded))["unfinished_rounds"]
    assert summary["client_timeline_ms"] == {"score": 700}
    assert summary["new_connections"] == {"coordinator": {"public": 30}}
    assert summary["max_loop_percent"] == {"coordinator-1": 46, "storage": 0}


def test_delivery_lists_the_slowest_home_first_and_keeps_probes_out_of_the_percentiles():
    history = build_valid_history()
    fetches = [
        events.RoundFetch(1, 0, "fast", "fast", -900, 1000, 1500, 1600, False, worker_index=0),
        events.RoundFetch(1, 0, "slow", "fast", -900, 4000, 4100, 6000, True, worker_index=1),
        events.RoundFetch(1, 1, "slow", "slow", -900, 3000, 3100, 3200, False, worker_index=2),
        events.RoundFetch(1, 1, "fast", "fast", -900, 8000, 8100, 9000, False),
    ]
    summary = build_report(History(history.plan, history.events + fetches))["rounds"][0]
    assert (summary["deadline_to_mean_s"]["max"], summary["deadline_to_model_s"]["p50"]) == (4, 3.2)
    homes, (probe,) = summary["delivery"]["slowest_homes"], summary["delivery"]["probes"]
    assert (list(homes), probe["model_ms"]) == (["slow", "fast"], 9000)
    assert [homes["slow"][f"{name}_count"] for name in ("key", "moved", "download")] == [2, 1, 1]
