import shutil

import pytest
import transformers
from huggingface_hub import constants
from safetensors.numpy import load_file, save_file

from hearthline.model.presets import get_default_options, get_preset_directory
from hearthline.model.standard_library import list_pool_files
from hearthline.operations import base_model
from hearthline.operations.pace_defaults import choose_commit_window_ms
from hearthline.operations.progress import ProgressReporter
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.errors import HearthlineError
from tests.support.corpus import CHAT_TEMPLATE, build_chat, generate_texts, write_json_lines
from tests.support.operations import invoke_command, invoke_json

DATA_OPTIONS = [f"--data={path}" for path in list_pool_files()[:20]]


@pytest.fixture
def model_directory(tmp_path):
    return shutil.copytree(get_preset_directory("tiny"), tmp_path / "my-model")


def test_init_records_the_options_and_keeps_private_files_private(tmp_path, model_directory):
    (model_directory / "credentials.json").write_text("{}")
    (model_directory / "tokenizer_code.py").write_text("")
    summary = invoke_json(
        *("init", tmp_path / "pool", "--model", model_directory, *DATA_OPTIONS),
        *("--rank=4", "--target-modules=v_proj, down_proj", "--learning-rate=0.001"),
        "--coordinators=https://a.example:7400,https://b.example:7400,https://c.example:7400",
        *("--storage=https://a.example:7500", "--ca-file=tls/ca.pem"),
        *("--validators=1", "--validator-key", "A" * 64, "--reference-key", "b" * 64),
        *("--set=evaluation_time_ms=1000", "--set=scoring.mode=exact"),
        *("--set=shard_sequence_count=24", "--set=training.training_batch_size=2"),
        "--set=update_rms=0.003",
    )
    pool = PoolDirectory(tmp_path / "pool")
    genesis, spec, parameters = pool.genesis, pool.genesis.model, pool.config.parameters
    assert (summary["pool_id"], summary["model"]) == (pool.pool_id, "my-model")
    assert (spec.rank, spec.alpha, spec.target_modules) == (4, 4, ("down_proj", "v_proj"))
    assert parameters == genesis.configuration.parameters
    training = parameters.training
    assert (training.shard_sequence_count, training.training_batch_size) == (24, 2)
    assert (training.learning_rate, training.update_rms) == (0.001, 0.003)
    assert (parameters.evaluation_time_ms, parameters.reference_workers) == (1000, ("b" * 64,))
    assert (parameters.quorum_size, parameters.scoring.gradient_batch_count) == (2, 1)
    assert parameters.full_reward_worker_count == 8
    assert parameters.replays_per_validator == 16  # three quarters of it replay 12 workers
    assert len(genesis.stakes) == 2 and "a" * 64 in genesis.stakes
    assert pool.config.coordinators[1].etcd_peer_url == "https://b.example:7402"
    assert pool.config.ca_file == str(pool.path / "tls/ca.pem")
    assert spec.base_files.keys().isdisjoint({"credentials.json", "tokenizer_code.py"})
    blobs = [genesis.initial_model, genesis.evaluation_set, *genesis.data.public_blobs]
    assert {path.name for path in pool.public_directory.iterdir() if path.is_file()} == {
        blob.digest for blob in (*blobs, *spec.base_files.values())
    }
    for path in (pool.path / "secret", *pool.held_out_directory.iterdir()):
        assert path.stat().st_mode & 0o077 == 0


def test_few_rows_get_batches_and_windows_that_fit_them(tmp_path):
    records = [{"messages": build_chat(text[:9], text[9:30])} for text in generate_texts(4000)]
    (tmp_path / "chat.jinja").write_text(CHAT_TEMPLATE)
    summary = invoke_json(
        *("init", tmp_path / "pool", "--model=tiny", "--chat-template", tmp_path / "chat.jinja"),
        *("--data", write_json_lines(tmp_path / "chat.jsonl", records)),
    )
    pool = PoolDirectory(tmp_path / "pool")
    parameters, round_count = pool.config.parameters, summary["forecast"]["remaining_round_count"]
    assert pool.genesis.model.batch_sequence_count == 16 and round_count >= 15
    trained_count = round_count * parameters.training.shard_sequence_count
    assert summary["epochs_per_worker"] == trained_count / pool.genesis.data.training_sequence_count
    assert (parameters.commit_window_ms, parameters.reveal_window_ms) == (60_000, 30_000)
    assert parameters.sequence_replay_us > 0


def test_chat_data_sets_the_sequence_length_and_is_previewed(tmp_path):
    records = [
        {"messages": build_chat(f"\x1b{text[:9]}", text[9:])} for text in generate_texts(200)
    ]
    (tmp_path / "chat.jinja").write_text(CHAT_TEMPLATE)
    result = invoke_command(
        *("init", tmp_path / "pool", "--model=tiny", "--batch-sequence-count=16"),
        *("--data", write_json_lines(tmp_path / "chat.jsonl", [*records, {"messages": 1}])),
        *("--chat-template", tmp_path / "chat.jinja", "--set=quorum_size=4"),
    )
    assert "Dropped 1: field 'messages' has type int" in result.stderr
    assert "[user]\\x1b#0x" in result.stderr and "[assistant]>>>" in result.stderr
    pool = PoolDirectory(tmp_path / "pool")
    assert (pool.genesis.model.sequence_length, pool.config.parameters.quorum_size) == (128, 4)


@pytest.mark.parametrize(
    ("scheme", "options", "message"),
    [
        ("http", DATA_OPTIONS, "--allow-cleartext"),
        ("https", [], "--data"),
        ("http", ["--allow-cleartext"], "--data"),
    ],
)
def test_remote_pool_needs_tls_and_private_data(tmp_path, scheme, options, message):
    urls = [f"--coordinators={scheme}://a.example:7400", f"--storage={scheme}://a.example:7500"]
    result = invoke_command("init", tmp_path / "pool", "--model=tiny", *urls, *options)
    assert result.exit_code == 2 and message in result.output
    assert not any(tmp_path.iterdir())


def test_conflicting_values_of_one_setting_are_refused(tmp_path):
    options = ("--learning-rate=0.001", "--set=learning_rate=0.002")
    with pytest.raises(HearthlineError, match=r"learning_rate is set to both 0\.001 and 0\.002"):
        invoke_command("init", tmp_path, "--model=tiny", *DATA_OPTIONS, *options)


def test_coordinators_are_added_and_removed_but_never_down_to_one(tmp_path):
    invoke_json("init", tmp_path, "--model=tiny", "--coordinators=3", *DATA_OPTIONS)
    invoke_json("pool", "add-coordinator", tmp_path, "added", "https://d.example:7400")
    for name in ("coordinator-0", "coordinator-1"):
        invoke_json("pool", "remove-coordinator", tmp_path, name)
    with pytest.raises(HearthlineError, match="different logs"):
        invoke_json("pool", "remove-coordinator", tmp_path, "added")
    kept, added = PoolDirectory(tmp_path).config.coordinators
    assert (kept.name, added.supervisor_url) == ("coordinator-2", "https://d.example:7403")


@pytest.mark.parametrize(
    ("option", "message"),
    [
        ("--set=commit_window=5", "rename it to `commit_window_ms`"),
        ("--target-modules=missing", "missing"),
        ("--revision=main", "only to hub models"),
        ("--learning-rate=0", "learning_rate"),
        ("--learning-rate=inf", "learning_rate"),
        ("--batch-sequence-count=100000", "too little data"),
    ],
)
def test_invalid_option_leaves_no_directory(tmp_path, option, message):
    with pytest.raises(HearthlineError, match=message):
        invoke_command("init", tmp_path / "pool", "--model=tiny", *DATA_OPTIONS, option)
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("pattern", "message"),
    [("config.json", "no config.json"), ("*.safetensors", "pickled"), ("tokenizer*", "tokenizer")],
)
def test_incomplete_model_is_refused(tmp_path, model_directory, pattern, message):
    for path in model_directory.glob(pattern):
        path.unlink()
    with pytest.raises(HearthlineError, match=message):
        invoke_command("init", tmp_path / "pool", "--model", model_directory, *DATA_OPTIONS)


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("config.json", '{"model_type": "future"}', "config.json: .*model type `future`"),
        ("tokenizer.json", '{"added_tokens": []}', "the model's tokenizer"),
    ],
)
def test_library_failure_is_one_line(tmp_path, model_directory, name, content, message):
    (model_directory / name).write_text(content)
    with pytest.raises(HearthlineError, match=message) as caught:
        invoke_command("init", tmp_path / "pool", "--model", model_directory, *DATA_OPTIONS)
    assert "\n" not in str(caught.value)


def test_truncated_weights_are_named(tmp_path, model_directory):
    path = model_directory / "model.safetensors"
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(HearthlineError, match=r"model\.safetensors is not a safetensors file"):
        invoke_command("init", tmp_path / "pool", "--model", model_directory, *DATA_OPTIONS)


def remove_one_weight(directory):
    tensors = load_file(directory / "model.safetensors")
    del tensors["model.layers.0.mlp.up_proj.weight"]
    save_file(tensors, directory / "model.safetensors")


def replace_with_encoder(directory):
    sizes = {"hidden_size": 24, "intermediate_size": 8, "num_hidden_layers": 1}
    config = transformers.BertConfig(vocab_size=512, initializer_range=0.2, **sizes)
    transformers.BertForMaskedLM(config).save_pretrained(directory)


def shrink_embeddings(directory):
    model = transformers.AutoModelForCausalLM.from_pretrained(directory)
    model.resize_token_embeddings(100)
    model.save_pretrained(directory)


@pytest.mark.parametrize(
    ("change_model", "message"),
    [
        (remove_one_weight, r"lack 1 of its weights, such as model\.layers\.0\.mlp\.up_proj"),
        (replace_with_encoder, r"\(bert\) is not causal"),
        (shrink_embeddings, "only 100 embeddings"),
    ],
)
def test_model_that_loads_but_is_unusable_is_refused(
    tmp_path, model_directory, change_model, message
):
    change_model(model_directory)
    with pytest.raises(HearthlineError, match=message):
        invoke_command("init", tmp_path / "pool", "--model", model_directory, *DATA_OPTIONS)


def test_default_batch_size_depends_on_the_parameter_count(model_directory):
    parameter_count = base_model.count_parameters(model_directory)
    file_size = (model_directory / "model.safetensors").stat().st_size
    assert file_size / 5 < parameter_count < file_size / 2
    assert get_default_options("a/b", parameter_count).batch_sequence_count == 64
    assert get_default_options("a/b", 135_000_000).batch_sequence_count == 16


def test_hub_timeout_from_the_environment_fits_epoll(monkeypatch, tmp_path):
    monkeypatch.setattr(constants, "HF_HUB_ETAG_TIMEOUT", 1_500_000_000)
    monkeypatch.setattr(base_model, "snapshot_download", lambda *_, **__: tmp_path / "commit")
    assert base_model.locate_model("a/b", None)[0] == "a/b@commit"
    assert constants.HF_HUB_ETAG_TIMEOUT * 1000 < 2**31


@pytest.mark.parametrize(
    ("is_fixed", "training_time_ms", "expected_ms", "expected_line_count"),
    [(False, 60_000, 420_000, 0), (False, 500_000, 1_500_000, 1), (True, 500_000, 420_000, 1)],
)
def test_only_the_default_commit_window_grows_for_a_slow_model(
    is_fixed, training_time_ms, expected_ms, expected_line_count
):
    lines = []
    chosen_ms = choose_commit_window_ms(420_000, is_fixed, training_time_ms, lines.append)
    assert chosen_ms == expected_ms
    assert len(lines) == expected_line_count


def test_progress_lines_are_spaced_and_estimate_the_remaining_time():
    lines = []
    reporter = ProgressReporter("Step", lines.append)
    for share, elapsed_s in [(0, 6), (0.01, 7), (0.1, 20), (0.11, 22), (0.5, 40)]:
        reporter.report_share(share, elapsed_s)
    assert lines == ["Step: 10%, about 3 min left", "Step: 50%, about 40 s left"]
    reporter.report_share(0.5, 10)
    assert lines[2:] == [
        "Step: starting again with adjusted settings",
        "Step: 50%, about 10 s left",
    ]
