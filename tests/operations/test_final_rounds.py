"""verify, settlement and the asset cache, on one paused pool with real final rounds."""

import asyncio
import csv
import json
import re
import shutil
import urllib.request
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from devtools.verification import verify_rounds
from hearthline.cli.output import ExitCode
from hearthline.client.assets import AssetCache, link_base_files
from hearthline.local.pool import LocalPool
from hearthline.model.network import Network, compute_merged_loss
from hearthline.operations.recomputation import recompute_outputs
from hearthline.operations.settlement import escape_cell
from hearthline.operations.verify import RoundVerifier
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.ledger.settlements import Settlement, is_payment_valid
from tests.protocol.test_evidence import change_value
from tests.support.fixtures import extract_fixture
from tests.support.liveness import wait_until
from tests.support.mock_hub import serve_hub
from tests.support.operations import (
    call_pool,
    invoke_command,
    invoke_json,
    run_training_round,
    sign_record,
)
from tests.support.pools import create_tiny_pool

OTHER_DIGEST = "0" * 64


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    pool = create_tiny_pool(tmp_path_factory.mktemp("pool"), validator_count=3)
    with LocalPool(pool) as nodes:
        nodes.start_all()
        first, last = run_training_round(pool), run_training_round(pool)
        yield SimpleNamespace(pool=pool, url=nodes.urls[0], first=first, last=last)


def test_every_round_verifies(trained):
    last = trained.last.header
    verdicts = asyncio.run(verify_rounds([trained.url]))
    assert [verdict.round_number for verdict in verdicts] == list(range(1, last.round_number + 1))
    assert [problem for verdict in verdicts for problem in verdict.problems] == []
    assert all(verdict.is_model_checked for verdict in verdicts)
    result = invoke_command("verify", trained.url, "--pool-id", trained.pool.pool_id)
    assert result.exit_code == 0 and last.model.digest in result.stdout


@pytest.mark.parametrize(
    ("option", "message"),
    [
        ("--round=999", "999"),
        ("--first-round=999", "999"),
        (f"--pool-id={OTHER_DIGEST}", "genesis has ID"),
    ],
)
def test_verify_refuses_an_unknown_round_or_pool(trained, option, message):
    with pytest.raises(HearthlineError, match=message):
        invoke_command("verify", trained.url, option)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="verify-trusts-claimed-storage-loss")
def test_withheld_updates_do_not_verify_as_lost_in_a_restore(trained):
    number = trained.last.header.round_number

    async def verify_without_files(connection):
        info, storage = replace(connection.info, storage_loss_round=number), AsyncMock()
        error = RefusedError(ErrorCode.NOT_FOUND, "withheld")
        storage.fetch_blob.side_effect = storage.fetch_final_update.side_effect = error
        return await RoundVerifier(info, connection.coordinator, storage).verify_round(number)

    assert call_pool(trained.pool, verify_without_files).problems


def test_urls_of_two_pools_are_refused(trained, tmp_path):
    other = PoolDirectory(extract_fixture("pool-0.1.0", tmp_path) / "pool")
    with LocalPool(other) as nodes:
        nodes.start_coordinator("coordinator-0")
        call_pool(other, lambda connection: connection.coordinator.get_status())
        for command in ("status", "verify", "balances"):
            with pytest.raises(HearthlineError, match="different pools"):
                invoke_command(command, f"{trained.url},{nodes.urls[0]}")


def test_status_shows_the_budget_and_why_training_stopped(trained):
    invoke_json("pool", "set", trained.pool.path, "total_budget=1000")
    output = invoke_command("status", trained.url).stdout
    invoke_json("pool", "set", trained.pool.path, "total_budget=0")
    assert "raise total_budget to continue" in output and " of 1,000; " in output


def test_status_shows_the_loss_on_the_evaluation_set_and_probes_storage(trained):
    output = invoke_command("status", trained.url).stdout
    loss, number = re.search(r"it was ([\d.]+) before round (\d+)", output).groups()
    header = call_pool(
        trained.pool, lambda connection: connection.coordinator.get_header(int(number))
    )
    assert loss == f"{header.evaluation_loss / 1e9:.4f}"
    assert invoke_json("status", trained.url)["storage"]["storage-0"] == "healthy"


def test_status_shows_the_loss_of_the_latest_model_although_no_round_follows(trained):
    async def compute_loss(connection):
        genesis, status = trained.pool.genesis, await connection.coordinator.get_status()
        assert status.is_paused and status.model != trained.last.body.opening.model
        assets = AssetCache(connection.storage, genesis, trained.pool.public_directory)
        network = Network(genesis.model, await assets.fetch_base_directory())
        adapter = await assets.fetch_adapter(status.model)
        return compute_merged_loss(network, adapter, await assets.fetch_evaluation_tokens())

    wait_until(lambda: invoke_json("status", trained.url)["evaluation"]["loss"])
    output = invoke_command("status", trained.url).stdout
    (loss,) = re.search(r"Evaluation loss +([\d.]+) for the latest model", output).groups()
    assert float(loss) == pytest.approx(call_pool(trained.pool, compute_loss), abs=2e-4)


def test_watch_reports_each_model_to_tensorboard_and_a_command(trained, tmp_path):
    from tensorboardX.proto.event_pb2 import Event

    data_path, log_path = tmp_path / "test.csv", tmp_path / "command.log"
    data_path.write_text("question,answer\nimport,os\nreturn,None\n")
    command = f'echo "$HEARTHLINE_ROUND $HEARTHLINE_MODEL_DIGEST" >> {log_path}'
    arguments = ("watch", trained.url, "--no-follow", f"--cache-directory={tmp_path}/cache")
    options = (f"--evaluate={data_path}", f"--tensorboard={tmp_path}", f"--exec={command}")
    result = invoke_command(*arguments, *options, "--first-round=0", "--samples=1", "--json")
    reports = list(map(json.loads, result.stdout.splitlines()))
    models = [(report["round_number"], report["model_digest"]) for report in reports]
    headers = [record.header for record in (trained.first, trained.last)]
    assert {(item.round_number, item.model.digest) for item in headers} < set(models)
    assert models[0] == (0, trained.pool.genesis.initial_model.digest)
    assert log_path.read_text().splitlines() == [f"{number} {digest}" for number, digest in models]
    for report in reports:
        assert (report["example_count"], report["exact_match"]) == (2, report["match_count"] / 2)
        assert [sample["expected"] for sample in report["samples"]] == ["os"]

    (event_path,) = (tmp_path / "job-1").iterdir()
    data, values = event_path.read_bytes(), {}
    while data:  # a TFRecord: length, its checksum, content, its checksum
        end = 12 + int.from_bytes(data[:8], "little")
        event, data = Event.FromString(data[12:end]), data[end + 4 :]
        values |= {(item.tag, event.step): item.simple_value for item in event.summary.value}
    for report in reports:
        assert values["exact_match", report["round_number"]] == report["exact_match"]
    loss = values["evaluation_loss", headers[1].round_number - 1]
    assert loss == pytest.approx(headers[1].evaluation_loss / 1e9)
    with pytest.raises(HearthlineError, match="exit code 3 for job 1, round"):
        invoke_command(*arguments, "--exec=exit 3")


def test_push_replaces_the_export_before_in_one_commit(trained, tmp_path, monkeypatch):
    def push_export(name, *options):
        arguments = (trained.url, tmp_path / name, f"--cache-directory={tmp_path}/cache")
        result = invoke_json("export", *arguments, "--push=owner/model", *options)
        assert result["commit_url"].startswith(hub.url)
        return {path.name: path.read_bytes() for path in (tmp_path / name).iterdir()}

    with serve_hub(monkeypatch) as hub:
        hub.files = {"model.safetensors": b"another model"}
        with pytest.raises(HearthlineError, match="has files that no export wrote"):
            push_export("refused", "--merged")
        assert not (tmp_path / "refused").exists() and not hub.commit_count
        result = invoke_command("export", trained.url, tmp_path / "refused", "--push=owner/model")
        assert result.exit_code == ExitCode.USAGE

        hub.files = {}
        assert push_export("adapter", "--adapter-only").items() < hub.files.items()
        assert hub.is_private and "adapter_config.json" in hub.files
        assert not any(bytes(tmp_path) in content for content in hub.files.values())
        hub.files["LICENSE"] = b"added by the owner"
        files = push_export("merged", "--merged")
        assert files.items() < hub.files.items() and hub.commit_count == 2
        assert hub.files.keys() - files.keys() == {".hearthline", "LICENSE"}

        hub.is_writable = False
        with pytest.raises(HearthlineError, match="is complete, but pushing it failed"):
            push_export("kept", "--adapter-only")
        assert (tmp_path / "kept" / "adapter_config.json").exists()


def test_nodes_serve_every_metric_of_the_example_alerts_and_dashboard(trained):
    directory = Path(__file__).parents[2] / "examples" / "monitoring"
    dashboard = json.loads((directory / "grafana" / "dashboards" / "hearthline.json").read_text())
    names = re.findall(r"hearthline_\w+", f"{dashboard} {(directory / 'alerts.yml').read_text()}")
    served_names = set()
    for node in (*trained.pool.config.coordinators, *trained.pool.config.storage):
        with urllib.request.urlopen(f"{node.url}/metrics") as response:
            served_names.update(re.findall(r"(?m)^\w+", response.read().decode()))
    bucket_names = ("archive_failures", "log_archive_failures", "unreadable_updates")
    assert set(names) - served_names == {f"hearthline_storage_{name}" for name in bucket_names}


def list_problems(pool, record):
    """Verify the round of `record` as if the coordinator had signed and returned `record`."""
    record = sign_record(record, pool.secret, pool.pool_id)

    async def verify_record(connection):
        get_json, round_number = connection.coordinator.get_record_json, record.header.round_number

        async def get_modified_json(number):
            return msgspec.json.encode(record) if number == round_number else await get_json(number)

        connection.coordinator.get_record_json = get_modified_json
        return (await RoundVerifier(*connection).verify_round(round_number)).problems

    return call_pool(pool, verify_record)


@pytest.mark.parametrize(("batch", "problem"), [((0, 0), "not fresh"), ((0, 999), "is not batch")])
def test_substituted_batch_fails_verification(trained, batch, problem):
    record = replace(trained.last, body=replace(trained.last.body, step_batch=batch))
    assert problem in list_problems(trained.pool, record)[-1]


def test_batch_that_is_listed_as_reused_needs_the_parameter(trained):
    body = replace(trained.last.body, step_batch=(0, 0), reused_batches=((0, 0),))
    problems = " ".join(list_problems(trained.pool, replace(trained.last, body=body)))
    assert "reuse_held_out is off" in problems
    assert "not fresh" not in problems


@pytest.mark.parametrize("field", ["model", "velocity"])
def test_substituted_output_fails_verification(trained, field):
    header = replace(trained.last.header, **{field: getattr(trained.first.header, field)})
    (problem,) = list_problems(trained.pool, replace(trained.last, header=header))
    assert f"the accepted updates give {getattr(trained.last.header, field).digest}" in problem


def test_substituted_sketch_of_an_audited_update_fails_verification(trained):
    record = trained.last
    while not any(audit.is_passed for audit in record.body.audits):
        record = trained.last = run_training_round(trained.pool)
    audits = []
    for audit in record.body.audits:  # the change is too small to affect the audit's result
        sketch = bytes([audit.target.sketch[0] ^ 1]) + audit.target.sketch[1:]
        audits.append(replace(audit, target=replace(audit.target, sketch=sketch)))
    (problem,) = list_problems(
        trained.pool, replace(record, body=replace(record.body, audits=audits))
    )
    assert "another sketch than its update" in problem


@pytest.mark.parametrize(
    ("path", "problem"), [("evidence.mean", "step votes"), ("updates.{}.preview_digest", "preview")]
)
def test_votes_on_other_bytes_than_the_updates_fail_recomputation(trained, path, problem):
    index = next(index for index, update in enumerate(trained.last.body.updates) if update.weight)
    record = change_value(trained.last, f"body.{path.format(index)}", lambda _: OTHER_DIGEST)
    spec = trained.pool.genesis.model
    with pytest.raises(HearthlineError, match=problem):
        call_pool(trained.pool, lambda clients: recompute_outputs(clients.storage, spec, record))


def test_verify_prints_the_checks_that_it_skipped(trained):
    lines = invoke_command("verify", trained.url, "--first-round=1").stdout.splitlines()
    # A busy machine can extend a window.
    assert [line for line in lines if "not checked" in line and "window by" not in line] == []
    output = invoke_command("verify", trained.url, "--records-only").stdout
    assert "not checked: vested amounts" in output and "not checked: the model" in output


def test_lost_update_fails_verification_unless_only_records_are_checked(trained, tmp_path):
    update = next(update for update in trained.last.body.updates if update.weight)
    (path,) = trained.pool.get_node_directory("storage-0").rglob(update.reveal.digest)
    shutil.move(path, tmp_path / "update")
    try:
        result = invoke_command("verify", trained.url)
        assert result.exit_code == ExitCode.CHECK_FAILED and update.commit.key in result.stdout
        assert not invoke_json("verify", trained.url, "--records-only")[0]["is_model_checked"]
    finally:
        arguments = (tmp_path / "update", update.reveal.round_number, update.commit.key)
        call_pool(trained.pool, lambda connection: connection.storage.restore_blob(*arguments))


def test_settlement_is_repeatable_and_matches_the_balances(trained, tmp_path):
    invoke_json("pool", "set", trained.pool.path, "payout_address_pattern='.+'")
    address, directory = '=HYPERLINK("x"),1', trained.pool.get_node_directory("validator-0")
    key = invoke_json("payout-address", trained.url, address, "--directory", directory)["key"]
    trained.last = run_training_round(trained.pool)
    last_round = trained.last.header.round_number
    command = ["settlement", trained.url, "--first-round=1", f"--last-round={last_round}"]
    command.append("--allow-overlap")
    assert invoke_command(*command, "--output", tmp_path / "a.csv").exit_code == 0
    invoke_json("payout-address", trained.url, "later", "--directory", directory)
    assert invoke_command(*command).stdout_bytes == (tmp_path / "a.csv").read_bytes()
    assert invoke_command(*command, "--json", "--output", tmp_path / "a.csv").exit_code == 2

    settlement = msgspec.convert(invoke_json(*command), Settlement)
    assert all(is_payment_valid(settlement, payment) for payment in settlement.payments)
    with (tmp_path / "a.csv").open(newline="") as file:
        rows = {row["key"]: row for row in csv.DictReader(file)}
    balances = {row["key"]: row["vested"] for row in invoke_json("balances", trained.url)}
    assert {key: int(row["amount"]) for key, row in rows.items()} == balances
    assert rows[key]["address"] == f"'{address}"


def test_cells_are_escaped_exactly_when_a_spreadsheet_would_convert_them():
    for text in ("=1", "+1", "-1", "@a", "\t=1", " =1", "'a", "00123", "1e5", "1-2", "TRUE"):
        assert escape_cell(text) == f"'{text}"
    for text in ("March-5", "5Mar27", "SEPT2", "1:30pm", "2027-01-08T10:00Z"):
        assert escape_cell(text) == f"'{text}"
    for text in ("", "may", "mario5", "0x52ab", "DE89 3704", "1BvBMSEY", "a@example.org"):
        assert escape_cell(text) == text


def test_concurrent_caches_download_a_corrupt_file_once(trained, tmp_path):
    genesis = trained.pool.genesis
    blob = genesis.evaluation_set
    (tmp_path / blob.digest).write_bytes(bytes(blob.size))

    async def fetch_concurrently(connection):
        caches = [AssetCache(connection.storage, genesis, tmp_path) for _ in range(4)]
        await asyncio.gather(*(cache.fetch_evaluation_tokens() for cache in caches))
        return connection.storage.byte_count

    assert call_pool(trained.pool, fetch_concurrently) == blob.size
    assert compute_digest((tmp_path / blob.digest).read_bytes()) == blob.digest


@pytest.mark.parametrize("name", ["../config.json", "modeling.py", "pytorch_model.bin"])
def test_cache_refuses_code_pickles_and_paths(trained, tmp_path, name):
    with pytest.raises(HearthlineError, match="disallowed file name"):
        link_base_files({name: trained.pool.genesis.initial_model}, tmp_path)
