"""Exports of ranges through the command line cannot pay a round twice by accident."""

import asyncio

import pytest

from hearthline.cli.options import get_default_directory
from hearthline.pool.files import write_atomically
from hearthline.protocol.errors import HearthlineError
from tests.coordinator.test_settlements import set_addresses
from tests.support.operations import invoke_command


async def test_exported_round_is_in_no_other_export_and_no_settlement(
    cluster, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path / "data"))  # other tests have this pool ID
    await set_addresses(cluster, cluster.validator_keys)
    for _ in range(4):
        await cluster.run_round(2)

    def export_range(first_round, last_round, *options):
        rounds = (f"--first-round={first_round}", f"--last-round={last_round}")
        url = cluster.urls["coordinator-0"]
        return asyncio.to_thread(invoke_command, "settlement", url, *rounds, *options)

    def settle_pool(*options):
        return asyncio.to_thread(invoke_command, "settle", cluster.pool.path, *options)

    for rounds in ((1, 2), (1, 3), (2, 3), (2, 2), (1, 1)):  # another machine may have paid any
        with pytest.raises(HearthlineError, match="pay with `hearthline settle`"):
            await export_range(*rounds, "--output", tmp_path / "refused.csv")
    assert not (tmp_path / "refused.csv").exists()
    report = await export_range(1, 4, "--allow-overlap")
    assert report.exit_code == 0
    assert (await export_range(1, 4, "--allow-overlap")).stdout == report.stdout

    directory = get_default_directory("exported-ranges") / cluster.pool.pool_id
    for name in ("rounds-1-2", "rounds-3-3"):  # as release 0.3.0 recorded its exports
        write_atomically(directory / name, b"")

    with pytest.raises(HearthlineError, match="exported rounds 3 to 3"):
        await settle_pool("--paid-through-round=0")
    assert (await cluster.client.get_settlement_history()).settlements == []
    for options in (["--allow-overlap"], []):
        assert (await settle_pool("--paid-through-round=2", *options)).exit_code == 0
    assert (await cluster.client.get_recorded_settlement(2)).first_round == 3
