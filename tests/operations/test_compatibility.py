"""Pool directories of earlier releases, written by scripts/write_pool_fixture.py, still work."""

import json
import tarfile
from pathlib import Path

import pytest

from hearthline.local.pool import LocalPool
from hearthline.pool.config import build_local_config, read_config, write_config
from hearthline.pool.directory import PoolDirectory
from tests.support.operations import call_pool, invoke_json, run_training_round

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures"


@pytest.mark.parametrize("release", ["0.1.0"])
def test_stored_pool_verifies_and_continues(tmp_path, release):
    with tarfile.open(FIXTURE_DIRECTORY / f"pool-{release}.tar.xz") as archive:
        archive.extractall(tmp_path)
    pool = PoolDirectory(tmp_path / "pool")
    parameters = read_config(pool.config_path).parameters
    write_config(pool.config_path, build_local_config(parameters=parameters))  # free ports
    expected = json.loads((pool.path / "paid.json").read_text())
    assert pool.pool_id == expected["pool_id"]
    with LocalPool(pool) as nodes:
        nodes.start_all()
        url, last_round = nodes.urls[0], expected["last_round"]
        assert call_pool(pool, lambda connection: connection.find_latest_round()) == last_round
        invoke_json("pool", "apply", pool.path)
        run_training_round(pool)
        verdicts = invoke_json("verify", url, "--first-round=1")
        assert len(verdicts) > last_round
        assert all(verdict["is_model_checked"] for verdict in verdicts)
        options = ["--first-round=1", f"--last-round={last_round}"]
        assert invoke_json("settlement", url, *options) == expected
