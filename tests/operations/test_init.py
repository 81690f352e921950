import shutil

import pytest

from hearthline.model.presets import get_preset_directory
from hearthline.model.standard_library import list_pool_files
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.errors import HearthlineError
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
    )
    pool = PoolDirectory(tmp_path / "pool")
    genesis, spec, parameters = pool.genesis, pool.genesis.model, pool.config.parameters
    assert (summary["pool_id"], summary["model"]) == (pool.pool_id, "my-model")
    assert (spec.rank, spec.alpha, spec.target_modules) == (4, 4, ("down_proj", "v_proj"))
    assert parameters == genesis.parameters
    assert (parameters.evaluation_time_ms, parameters.reference_workers) == (1000, ("b" * 64,))
    assert len(genesis.stakes) == 2 and "a" * 64 in genesis.stakes
    assert pool.config.coordinators[1].etcd_peer_url == "https://b.example:7402"
    assert pool.config.ca_file == str(pool.path / "tls/ca.pem")
    assert spec.base_files.keys().isdisjoint({"credentials.json", "tokenizer_code.py"})
    blobs = [genesis.initial_model, genesis.evaluation_set, genesis.data.training]
    assert {path.name for path in pool.public_directory.iterdir() if path.is_file()} == {
        blob.digest for blob in (*blobs, *spec.base_files.values())
    }
    for path in (pool.path / "secret", *pool.held_out_directory.iterdir()):
        assert path.stat().st_mode & 0o077 == 0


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
