"""The short form of the black-box check, and histories with faults that it must detect."""

import base64
import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from benchmarks.independent import ledger_checks, recovery_checks, round_checks, wire
from benchmarks.independent.history import History
from benchmarks.independent.nodes import read_dishonest_keys
from benchmarks.independent.report import check_history

ROOT_DIRECTORY = Path(__file__).parents[2]


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("independent")
    command = [sys.executable, "-m", "benchmarks.independent", "run", directory, "--short"]
    result = subprocess.run(command, cwd=ROOT_DIRECTORY, capture_output=True, text=True)
    assert (directory / "report.json").exists(), result.stderr
    return directory


def test_pool_keeps_its_promises_under_faults(run_directory):
    report = json.loads((run_directory / "report.json").read_text())
    assert report["first_violations"] == {}
    expected = {"P1", "P2", "P3", "P4", "P5", "P6", "certification", "vesting", "settlements"}
    assert expected <= set(report["check_counts"])
    pay = report["pay"]["reference"]
    assert pay["vested"] == pay["reward"] + pay["deferred"] > 0


def find_accepted_update(history):
    return next(update for update in history.results.values() if update["weight"])


def forge_measurement(history):
    find_accepted_update(history)["measurement"][2] += 1


def replace_model(history):
    header = history.records[max(history.records)]["header"]
    header["model"] = find_accepted_update(history)["reveal"]


def lose_acknowledged_commit(history):
    history.list_successes("/v1/commits")[0]["message"]["body"]["commitment"] = "0" * 64


def serve_stale_status(history):
    statuses = history.list_successes("/v1/status")
    statuses[-1]["response"] = statuses[0]["response"]


def exceed_evaluation_bound(history):
    for result in history.records[1]["body"]["validators"]:
        result["token_count"] = 10**9


def vest_untrained_updates(history):
    for event in history.events["update"]:
        event["is_trained"] = False


def drop_audits(history):
    for record in history.records.values():
        record["body"]["audits"].clear()


def pay_twice(history):
    for settlement in history.list_responses(r"/v1/settlements/\d+"):
        settlement["payments"][0]["amount"] *= 2


def disclose_batch_early(history):
    event = history.list_successes(r"/v1/rounds/\d+/batches/.*")[0]
    event["secret_until"] = [max(history.records) + 1, 0]


def publish_held_out_rows(history):
    batch = history.list_responses(r"/v1/rounds/\d+/batches/.*")[0]
    (history.directory / "blobs" / "leaked").write_bytes(base64.b64decode(batch["tokens"]))
    history.genesis["data"]["training"]["digest"] = "leaked"


def skip_feed_event(history):
    history.events["feed"][0]["cursor"] += 1


def serve_wrong_result(history):
    for response in history.list_responses(r"/v1/publication\?round_number=.*"):
        if response["worker"]:
            response["worker"]["result"]["reward"] += 1


def add_upload(history, time_ms, code):
    commit = find_accepted_update(history)["commit"]
    labels = {"round_number": commit["body"]["round_number"], "key": commit["key"], "code": code}
    times = {"min_time_ms": time_ms, "max_time_ms": time_ms}
    history.events["upload"].append({"behavior": "http-worker"} | labels | times)


def refuse_early_reveal(history):
    add_upload(history, 0, "reveal_late")


def backdate_reveal(history):
    add_upload(history, find_accepted_update(history)["arrival_ms"] + 1, None)


def move_deadline_without_an_outage(history):
    history.outages.clear()
    for record in history.records.values():
        record["header"]["extension_ms"] += 5000
        record["header"]["deadlines"]["reveal_deadline_ms"] += 5000
    for status in history.list_responses("/v1/status"):
        if status["phase"] == "reveal":
            status["now_ms"] = status["reveal_deadline_ms"] + 1
        elif status["phase"] != "commit":
            status["reveal_deadline_ms"] += 5000


def double_reward(history):
    for update in [item for item in history.results.values() if item["weight"]][::2]:
        update["reward"] *= 2


def merge_cheating_key(history):
    history.behaviors[find_accepted_update(history)["commit"]["key"]] = "step-skipper"
    for record in history.records.values():
        record["body"]["transfers"].clear()


def merge_unvetted_update(history):
    find_accepted_update(history).update(standing="unvetted", replay=None)


def drop_trusted_weight(history):
    find_accepted_update(history)["weight"] = 0


def release_without_claim(history):
    records = history.records.values()
    next(item for record in records for item in record["body"]["transfers"])["released"] += 1


def expire_claim(history):
    history.records[1]["body"]["refund_inputs"]["expired_keys"].append("0" * 64)


def hide_claim_in_account(history):
    history.list_responses(r"/v1/accounts/\w+")[-1]["deferred"] -= 1


def repeat_ledger_entry(history):
    entry = {"round_number": 0, "worker_reward": 0, "transfers": []}
    history.list_responses(r"/v1/accounts/\w+")[-1]["entries"] += [entry, entry]


def lose_payout_addresses(history):
    for account in history.list_responses(r"/v1/accounts/\w+"):
        account["payout_address"] = None


def add_command(history, name, **labels):
    times = {"start_s": 0, "end_s": history.list_successes("/v1/status")[-1]["start_s"] - 1}
    command = {"name": name, "exit_code": 0, "output": ""} | times | labels
    history.events["command"].append(command)


def lose_vetting(history):
    add_command(history, "vet-workers", vetted_keys=["0" * 64])


def lose_job(history):
    add_command(history, "start-job", job_number=2)


def lose_round_without_restore(history):
    history.lost_ranges = [[max(history.records) + 1] * 2]


def lose_old_final_round(history):
    event = next(
        item
        for item in history.list_successes("/v1/status")
        if item["response"]["round_number"] > 1
    )
    history.lost_ranges, history.lost_events = [[1, 2]], [event | {"lost_round": 2}]
    add_command(history, "restore", loss_s=event["end_s"] + 11)


def reuse_lost_batch(history):
    event = {"path": "/v1/rounds/1/batches/step", "status": 200, "response": {"tokens": ""}}
    history.events["request"].append(event)
    history.lost_events.append(event)


def replace_seed(history):
    history.records[1]["body"]["seed"] = "0" * 64


def skip_best_step(history):
    header = history.records[1]["header"]
    header["step_losses"] = [[0, 2], [header["step"] + 1, 1]]


def replace_velocity(history):
    opening = history.records[2]["body"]["opening"]
    opening["velocity"] = opening["model"]


def exceed_scoring_bound(history):
    for usage in history.events["usage"]:
        usage["evaluation_count"] += 69


def serve_wrong_mean(history, start_s=float("inf")):
    value_count = len(wire.decode_model(history.genesis["model"], read_first_model(history)))
    data = wire.encode_tensors("mean", {"mean": np.arange(value_count).astype(np.int16)})
    (history.directory / "blobs" / "mean").write_bytes(data)
    event = {"path": "/v1/means/1?", "status": 200, "response": "mean", "start_s": start_s}
    history.events["request"].append(event)


def read_first_model(history):
    return history.read_blob(history.records[1]["body"]["opening"]["model"])


def serve_wrong_early_mean(history):
    serve_wrong_mean(history, start_s=0)


def excuse_evaluations_by_usage(history):
    """A validator's own count of replays must not raise its limit beyond that of the rules."""
    body, spec = history.records[1]["body"], history.genesis["model"]
    sizes = [body["opening"]["procedure"]["shard_sequence_count"]]
    sizes *= round_checks.count_possible_replays(body)
    limit = 64 * spec["sequence_length"] * spec["batch_sequence_count"]
    for result in body["validators"]:
        result["token_count"] = limit + round_checks.count_extra_replay_tokens(history, sizes) + 1
    for usage in history.events["usage"]:
        usage["replay_evaluation_count"] = 10**6


def read_history(run_directory):
    return History(run_directory / "history", read_dishonest_keys(run_directory / "pool").values())


@pytest.mark.parametrize(
    ("modify_history", "run_check", "description"),
    [
        (expire_claim, ledger_checks.check_claims, "no claim expires without a flood"),
        (hide_claim_in_account, ledger_checks.check_claims, "an account has its claims"),
        (repeat_ledger_entry, ledger_checks.check_ledger, "a round has one entry"),
        (lose_payout_addresses, recovery_checks.check_acknowledgements, "a payout address is kept"),
        (lose_vetting, recovery_checks.check_acknowledgements, "a vetting is kept"),
        (lose_job, recovery_checks.check_acknowledgements, "an acknowledged job is kept"),
        (lose_round_without_restore, recovery_checks.check_restores, "exactly the restores lose"),
        (lose_old_final_round, recovery_checks.check_restores, "an old final round is kept"),
        (reuse_lost_batch, recovery_checks.check_lost_batches, "a lost batch is skipped"),
        (exceed_scoring_bound, round_checks.check_usage, "scoring is bounded"),
        (excuse_evaluations_by_usage, round_checks.check_validators, "evaluations are bounded"),
        (serve_wrong_mean, round_checks.check_means, "a home serves the final mean"),
        (serve_wrong_early_mean, round_checks.check_means, "an earlier mean is one of the round's"),
        (replace_seed, round_checks.check_chain, "the opening commits to a new seed"),
        (skip_best_step, round_checks.check_models, "the largest step near the lowest loss wins"),
        (replace_velocity, round_checks.check_chain, "a round starts from its job's last model"),
    ],
)
def test_named_check_fails(run_directory, modify_history, run_check, description):
    """These changes need no update, step or reward: a loaded machine's rounds may have none."""
    assert run_check in sys.modules[run_check.__module__].CHECKS
    modify_history(history := read_history(run_directory))
    run_check(history)
    violations = (item for items in history.violations.values() for item in items)
    assert any(item.startswith(description) for item in violations)


@pytest.mark.parametrize(
    ("modify_history", "promise"),
    [
        (forge_measurement, "P1"),
        (replace_model, "P2"),
        (lose_acknowledged_commit, "P3"),
        (serve_stale_status, "P4"),
        (exceed_evaluation_bound, "P5"),
        (vest_untrained_updates, "P6"),
        (drop_audits, "vesting"),
        (pay_twice, "settlements"),
        (disclose_batch_early, "secrecy"),
        (publish_held_out_rows, "secrecy"),
        (skip_feed_event, "streams"),
        (serve_wrong_result, "homes"),
        (refuse_early_reveal, "send-by"),
        (backdate_reveal, "P1"),
        (move_deadline_without_an_outage, "deadlines"),
        (double_reward, "P6"),
        (merge_cheating_key, "P6"),
        (merge_unvetted_update, "certification"),
        (drop_trusted_weight, "certification"),
        (release_without_claim, "vesting"),
    ],
)
def test_check_detects_violation(run_directory, modify_history, promise):
    modify_history(history := read_history(run_directory))
    assert promise in check_history(history)["violation_counts"]
