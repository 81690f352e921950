"""The black-box check derives the same decisions as the state machine, and notices any other."""

import copy
import random
from collections import Counter

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.independent import certification_checks, ledger_checks, pay_checks, round_checks
from benchmarks.independent.history import History
from devtools.pay_study import FALSE_WORK, PayStudy, Work
from devtools.simulation import world
from hearthline.protocol.entries import AddData
from hearthline.protocol.training.procedure import TrainingConfig
from tests.protocol.test_claim_refunds import DIVERGED_COPY, FLOOD_KEYS, run_mixed_round
from tests.support.certification import WORKERS, CertifyingPool
from tests.support.simulation import create_pool

RANDOM_ROUND_COUNT = 12
NEWCOMERS = world.build_keys("newcomer", 5)


def build_request(path, response):
    return {"kind": "request", "path": path, "status": 200, "response": response, "start_s": 0}


def build_history(directory, study):
    info = {"pool_id": study.pool.machine.pool_id, "genesis_json": study.pool.genesis_json.decode()}
    events = [build_request("/v1/pool?", info)]
    events += [build_request("/v1/rounds/0/record", record) for record in study.records]
    (directory / "history.jsonl").write_bytes(b"\n".join(map(msgspec.json.encode, events)))
    return History(directory, [])


@pytest.fixture(scope="module")
def simulated_history(tmp_path_factory):
    """A false accusation, a refuted sample, the fallback that follows, and a certified round."""
    pool, statuses = CertifyingPool(fallback_rounds=1), []
    honest_key = pool.reserve_and_split()[0][0]
    accusers = pool.list_auditors(honest_key)[:1]
    with pool.falsify_replays(accusers, honest_key):
        pool.submit_updates(WORKERS, unrevealed=WORKERS[-1:])
        pool.finish_round()
    cheater = pool.reserve_and_split()[0][0]
    pool.submit_updates(WORKERS, {cheater: "poison"})
    pool.finish_round()
    for _ in range(3):
        pool.run_round(WORKERS + NEWCOMERS)
        statuses.append(pool.machine.get_status())
    info = {"pool_id": pool.machine.pool_id, "genesis_json": pool.genesis_json.decode()}
    events = [build_request("/v1/pool?", info)]
    events += [build_request("/v1/rounds/0/record", record) for record in pool.records]
    events += [build_request("/v1/status", status) for status in statuses]
    labels = {"round_number": 2, "key": cheater, "behavior": "defector", "is_trained": False}
    events.append({"kind": "update"} | labels)
    directory = tmp_path_factory.mktemp("history")
    (directory / "history.jsonl").write_bytes(b"\n".join(map(msgspec.json.encode, events)))
    return History(directory, accusers)


def list_violations(history):
    for run_check in (*certification_checks.CHECKS, ledger_checks.check_claims):
        run_check(history)
    violations = {item.split(":")[0] for items in history.violations.values() for item in items}
    return violations - {"every honest claim is released"}  # the pool has not stopped


def test_simulated_pool_keeps_the_promises(simulated_history):
    headers = [record["header"] for record in simulated_history.records.values()]
    expected = [None, "refuted_sample", "unsettled_refutation", "failed_audit", None]
    assert [header["fallback_reason"] for header in headers] == expected
    assert any(header["released_amount"] for header in headers)
    assert list_violations(copy.deepcopy(simulated_history)) == set()


def test_each_changed_weight_is_reported(simulated_history):
    history = copy.deepcopy(simulated_history)
    for update in history.results.values():
        update["weight"] = 0 if update["weight"] else 1
    certification_checks.check_weights(history)
    assert len(history.violations["certification"]) == len(history.results)


@pytest.mark.parametrize("number", range(1, 6))
def test_changed_fallback_is_reported(simulated_history, number):
    history = copy.deepcopy(simulated_history)
    header = history.records[number]["header"]
    header["fallback_reason"] = None if header["fallback_reason"] else "too_few_confirmed"
    assert "a round falls back exactly for a documented cause" in list_violations(history)


@pytest.fixture(scope="module")
def partial_history(tmp_path_factory):
    """One round in which every third key, vetted or not, trains a part of its shard."""
    pool, keys = CertifyingPool(full_reward_worker_count=50), WORKERS + NEWCOMERS
    counts = {key: (8, 24, 48)[index % 3] for index, key in enumerate(keys[::3])}
    pool.reserve_slots(keys)
    pool.submit_updates(keys, sequence_counts=counts)
    info = {"pool_id": pool.machine.pool_id, "genesis_json": pool.genesis_json.decode()}
    events = [build_request("/v1/pool?", info)]
    events.append(build_request("/v1/rounds/0/record", pool.finish_round()))
    directory = tmp_path_factory.mktemp("history")
    (directory / "history.jsonl").write_bytes(b"\n".join(map(msgspec.json.encode, events)))
    return History(directory, [])


@pytest.mark.parametrize(
    ("field", "factor", "run_check"),
    [
        ("weight", 0.75, certification_checks.check_weights),
        ("deferred_reward", 0.999, pay_checks.check_credits),
        ("deferred_reward", 100, pay_checks.check_credits),
        ("deferred_reward", 0, pay_checks.check_credits),
    ],
)
def test_changed_result_of_a_partial_shard_is_reported(partial_history, field, factor, run_check):
    history = copy.deepcopy(partial_history)
    run_check(history)
    assert not history.violations
    partial = [i for i in history.results.values() if i["commit"]["body"]["sequence_count"] < 64]
    update = max(partial, key=lambda item: item[field])
    update[field] = int(update[field] * factor)
    run_check(history)
    assert len(history.violations["P6"]) == 1


def test_larger_release_is_reported(simulated_history):
    history = copy.deepcopy(simulated_history)
    transfers = history.records[2]["body"]["transfers"]
    next(item for item in transfers if item["released"])["released"] += 1
    assert "a release is a sum of claims" in list_violations(history)


@pytest.mark.parametrize(
    ("field", "increase"), [("refunded", 0), ("refunded", 10**6), ("dropped", 1), ("dropped", -1)]
)
def test_wrong_refund_of_claims_is_reported(tmp_path, field, increase):
    study = run_mixed_round(DIVERGED_COPY)
    study.run_remaining_audits()
    history = build_history(tmp_path, study)
    transfers = (item for x in history.records.values() for item in x["body"]["transfers"])
    next(item for item in transfers if item[field])[field] += increase
    ledger_checks.check_refunds(history)
    ledger_checks.check_claims(history)
    assert bool(history.violations) == bool(increase)


@pytest.mark.parametrize("sybil_work", [DIVERGED_COPY, FALSE_WORK], ids=["claims", "pending"])
def test_withheld_refunds_are_reported(tmp_path, sybil_work):
    study = run_mixed_round(sybil_work)
    study.run_remaining_audits()
    ledger_checks.check_repricing(history := build_history(tmp_path, study))
    assert history.check_counts["vesting"] and not history.violations
    for record in history.records.values():
        for transfer in record["body"]["transfers"]:
            transfer["vested"] -= transfer["refunded"]
    ledger_checks.check_repricing(history)
    assert history.violations


def test_claim_that_is_dropped_without_a_failed_audit_is_reported(tmp_path):
    study = run_mixed_round(DIVERGED_COPY)
    study.run_remaining_audits()
    history = build_history(tmp_path, study)
    transfers = (item for x in history.records.values() for item in x["body"]["transfers"])
    next(item for item in transfers if item["released"])["dropped"] = 1
    ledger_checks.check_claims(history)
    assert history.violations


@pytest.mark.parametrize("percent", [25, 1])
def test_limit_on_suspect_claims_without_a_flood_is_reported(tmp_path, percent):
    study = run_mixed_round(DIVERGED_COPY, sybils=FLOOD_KEYS)
    study.run_remaining_audits()
    pay_checks.check_suspect_limits(history := build_history(tmp_path, study))
    openings = [record["body"]["opening"] for record in history.records.values()]
    assert {item["max_suspect_percent"] for item in openings} == {100, 25}
    assert not history.violations
    openings[1 if percent == 25 else -1]["max_suspect_percent"] = percent
    pay_checks.check_suspect_limits(history)
    assert history.violations


def test_limit_on_suspect_claims_after_few_cheaters_is_reported(tmp_path):
    study = run_mixed_round(DIVERGED_COPY)
    study.run_remaining_audits()
    pay_checks.check_suspect_limits(history := build_history(tmp_path, study))
    assert not history.violations
    history.records[len(study.records)]["body"]["opening"]["max_suspect_percent"] = 25
    pay_checks.check_suspect_limits(history)
    assert history.violations


def test_earlier_mean_must_consist_of_the_updates():
    values = list(np.random.default_rng(0).integers(-3000, 3000, (5, 2000)))
    mean = np.rint(np.average(values, axis=0, weights=[5, 0, 1, 2, 9]))
    assert round_checks.is_weighted_mean(mean, values)
    assert not round_checks.is_weighted_mean(mean, values[1:])
    assert not round_checks.is_weighted_mean(np.rint(1.01 * mean), values)


def draw_work(rng):
    return Work(
        gain_ratio=rng.uniform(-0.5, 4),
        shard_share=rng.choice([0.125, 0.5, 0.75, 1, 1, 1]),
        divergence_ratio=rng.choice([1, rng.uniform(0, 8)]),
    )


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("mode", ["replayed", "open"])
def test_random_rounds_have_the_weights_and_amounts_that_the_check_derives(tmp_path, mode, seed):
    rng, references = random.Random(seed), tuple(WORKERS[:3])
    options = {"training": TrainingConfig(mode=mode), "reference_workers": references}
    options["full_reward_worker_count"] = rng.choice([5, 100])
    study = PayStudy(
        pool := create_pool(5, seed, certification_size=2, plateau_rounds=0, **options)
    )
    keys = world.build_keys("random", 47)
    pool.vet_workers(keys[::2])
    for number in range(1, RANDOM_ROUND_COUNT + 1):
        reference_work = Work()
        if number % 4 == 0:  # the shard test is off in this round, and the references diverge
            pool.propose_entry(AddData(replace(pool.genesis.data, held_out_root=f"{number:064}")))
            reference_work = Work(divergence_ratio=rng.uniform(1, 7))
        works = {key: draw_work(rng) for key in keys}
        study.run_round(dict.fromkeys(references, reference_work) | works)
    history = build_history(tmp_path, study)
    certification_checks.check_weights(history)
    pay_checks.check_suspect_limits(history)
    pay_checks.check_credits(history)
    assert dict(history.violations) == {}
    counts = Counter(item["weight"] > 0 for item in history.results.values() if item["credit"])
    assert counts[True] > 100 and counts[False]
