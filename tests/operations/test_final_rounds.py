"""verify, export, settlement and the asset cache, on one paused pool with real final rounds."""

import asyncio
import csv
import shutil
from types import SimpleNamespace

import msgspec
import pytest
import torch
from msgspec.structs import replace
from peft import AutoPeftModelForCausalLM
from transformers import AutoModelForCausalLM, AutoTokenizer

from hearthline.cli.output import ExitCode
from hearthline.client.assets import AssetCache, link_base_directory, link_base_files
from hearthline.local.pool import LocalPool
from hearthline.model.network import Network
from hearthline.operations.settlement import escape_cell
from hearthline.operations.verify import RoundVerifier, verify_rounds
from hearthline.protocol.arithmetic.tensors import decode_model
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.ledger.accounts import Settlement, is_payment_valid
from hearthline.protocol.records import RoundRecord, compute_body_digest
from tests.support.operations import call_pool, invoke_command, invoke_json, run_training_round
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
    assert all(verdict.is_model_checked and not verdict.problems for verdict in verdicts)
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


def modify_record(record, path, value):
    """Set the field at `path`, where `update` is an accepted update, and renew body_digest."""
    fields = msgspec.json.decode(msgspec.json.encode(record))
    update = next(update for update in fields["body"]["updates"] if update["weight"])
    parent = fields | fields["body"] | {"update": update}
    *names, last_name = (int(name) if name.isdecimal() else name for name in path.split("."))
    for name in names:
        parent = parent[name]
    parent[last_name] = value(parent[last_name]) if callable(value) else value
    record = msgspec.convert(fields, RoundRecord)
    if path.startswith("header"):
        return record
    header = replace(record.header, body_digest=compute_body_digest(record.body))
    return replace(record, header=header)


def list_problems(pool, record):
    """Verify the round of `record` as if the coordinator had returned `record` for it."""

    async def verify_record(connection):
        get_record, round_number = connection.coordinator.get_record, record.header.round_number

        async def get_modified_record(number):
            return record if number == round_number else await get_record(number)

        connection.coordinator.get_record = get_modified_record
        return (await RoundVerifier(*connection).verify_round(round_number)).problems

    return call_pool(pool, verify_record)


@pytest.mark.parametrize(
    ("path", "value", "problem"),
    [
        ("header.previous_digest", OTHER_DIGEST, "previous_digest is"),
        ("header.body_digest", OTHER_DIGEST, "body_digest is"),
        ("header.worker_reward", 1, "worker_reward is 1"),
        ("header.step", 1, "step is 1"),
        ("header.extension_ms", 10**9, "extension_ms is"),
        ("header.abandon_reason", "test", "is scored, although the round was abandoned"),
        ("header.abandon_reason", "test", "is paid or slashed, although"),
        ("header.step_losses", lambda losses: losses[1:], "the list of steps"),
        ("opening.model.digest", OTHER_DIGEST, "the opening's model"),
        ("header.velocity", None, "must name a velocity"),
        ("opening.velocity", {"digest": OTHER_DIGEST, "size": 1}, "the opening's velocity is"),
        ("opening.reference.gain", 1, "the opening's reference"),
        ("opening.data.0.held_out_root", OTHER_DIGEST, "earlier data segment"),
        ("challenge.seed", OTHER_DIGEST, "seed_digest"),
        ("challenge.rules.min_score", 0, "scoring rules"),
        ("batches.score", [0, 0], "not fresh"),
        ("batches.step", [0, 99], "is not batch (0, 99)"),
        ("body.updates", lambda updates: updates * 2, "more than one commitment"),
        ("update.commit.body.ticket_nonce", 2**40, "signature is invalid"),
        ("update.reveal.digest", OTHER_DIGEST, "does not match the commitment"),
        ("update.reveal", None, "exactly if it has a reveal"),
        ("update.scorers", [0, 0, 3, -1], "1 distinct validators"),
        ("update.zero_reason", "duplicate", "credit is"),
        ("update.credit", 1, "credit is 1"),
        ("update.weight", lambda weight: weight + 1, "weight is"),
        ("update.reward", 1, "reward is 1"),
        ("validators.0.reward", 10**12, "more than their share"),
        ("validators.0.slashed", 1, "without a conviction"),
    ],
)
def test_modified_record_fails_verification(trained, path, value, problem):
    problems = list_problems(trained.pool, modify_record(trained.last, path, value))
    assert any(problem in text for text in problems), problems


@pytest.mark.parametrize("field", ["model", "velocity"])
def test_substituted_output_fails_verification(trained, field):
    blob = msgspec.to_builtins(getattr(trained.first.header, field))
    (problem,) = list_problems(trained.pool, modify_record(trained.last, f"header.{field}", blob))
    assert f"the accepted updates give {getattr(trained.last.header, field).digest}" in problem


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


def test_exports_have_the_logits_of_the_pool_model(trained, tmp_path):
    spec, options = trained.pool.genesis.model, ["--cache-directory", tmp_path / "cache"]
    invoke_json("export", trained.url, tmp_path / "adapter", *options)
    invoke_json("export", trained.url, tmp_path / "merged", "--merged", *options)
    invoke_json("export", trained.url, tmp_path / "initial", "--round=0", *options)
    shutil.rmtree(tmp_path / "cache")
    data = (tmp_path / "adapter" / "adapter_model.safetensors").read_bytes()
    assert compute_digest(data) == trained.last.header.model.digest
    tokenizer = AutoTokenizer.from_pretrained(tmp_path / "merged")
    tokens = tokenizer("def main(argv):", return_tensors="pt").input_ids
    network = Network(spec, link_base_directory(spec, trained.pool.public_directory))
    factors = network.split_adapter(torch.tensor(decode_model(spec, data)))
    expected = network.compute_logits(factors, tokens.numpy())

    def measure_difference(loader, name):
        model = loader.from_pretrained(tmp_path / name, dtype=torch.float32)
        return (model(tokens).logits - expected).abs().max()

    assert measure_difference(AutoPeftModelForCausalLM, "adapter") < 1e-4
    assert measure_difference(AutoModelForCausalLM, "merged") < 1e-4
    assert measure_difference(AutoPeftModelForCausalLM, "initial") > 1e-2


def test_settlement_is_repeatable_and_matches_the_balances(trained, tmp_path):
    address, directory = '=HYPERLINK("x"),1', trained.pool.get_node_directory("validator-0")
    key = invoke_json("payout-address", trained.url, address, "--directory", directory)["key"]
    trained.last = run_training_round(trained.pool)
    last_round = trained.last.header.round_number
    command = ["settlement", trained.url, "--first-round=1", f"--last-round={last_round}"]
    assert invoke_command(*command, "--output", tmp_path / "a.csv").exit_code == 0
    invoke_json("payout-address", trained.url, "later", "--directory", directory)
    assert invoke_command(*command).stdout_bytes == (tmp_path / "a.csv").read_bytes()
    assert invoke_command(*command, "--json", "--output", tmp_path / "a.csv").exit_code == 2

    settlement = msgspec.convert(invoke_json(*command), Settlement)
    assert all(is_payment_valid(settlement, payment) for payment in settlement.payments)
    with (tmp_path / "a.csv").open(newline="") as file:
        rows = {row["key"]: row for row in csv.DictReader(file)}
    balances = {row["key"]: row["balance"] for row in invoke_json("balances", trained.url)}
    assert {key: int(row["amount"]) for key, row in rows.items()} == balances
    assert rows[key]["address"] == f"'{address}"


def test_cells_are_escaped_exactly_when_a_spreadsheet_would_convert_them():
    for text in ("=1", "+1", "-1", "@a", "\t=1", " =1", "'a", "00123", "1e5", "1-2", "TRUE"):
        assert escape_cell(text) == f"'{text}"
    for text in ("", "0x52ab", "DE89 3704", "1BvBMSEY", "a@example.org"):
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
