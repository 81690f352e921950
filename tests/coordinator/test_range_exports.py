"""Exports of ranges through the command line cannot pay a round twice by accident."""

import asyncio

import pytest

from hearthline.protocol.errors import HearthlineError
from tests.coordinator.test_settlements import set_addresses
from tests.support.operations import invoke_command


async def test_exported_round_is_in_no_other_export_and_no_settlement(cluster, tmp_path):
    await set_addresses(cluster, cluster.validator_keys)
    for _ in range(4):
        await cluster.run_round(2)

    def export_range(first_round, last_round, *options):
        rounds = (f"--first-round={first_round}", f"--last-round={last_round}")
        url = cluster.urls["coordinator-0"]
        return asyncio.to_thread(invoke_command, "settlement", url, *rounds, *options)

    def settle_pool(*options):
        return asyncio.to_thread(invoke_command, "settle", cluster.pool.path, *options)

    exported = await export_range(1, 2)
    assert exported.exit_code == 0
    for rounds in ((1, 3), (2, 3), (2, 2), (1, 1)):
        with pytest.raises(HearthlineError, match="--first-round 3"):
            await export_range(*rounds, "--output", tmp_path / "refused.csv")
    assert not (tmp_path / "refused.csv").exists()
    assert (await export_range(1, 4, "--allow-overlap")).exit_code == 0
    assert (await export_range(1, 2)).stdout == exported.stdout
    assert (await export_range(3, 3)).exit_code == 0

    with pytest.raises(HearthlineError, match="exported rounds 3 to 3"):
        await settle_pool("--paid-through-round=0")
    assert (await cluster.client.get_settlement_history()).settlements == []
    for options in (["--allow-overlap"], []):
        assert (await settle_pool("--paid-through-round=2", *options)).exit_code == 0
    assert (await cluster.client.get_recorded_settlement(2)).first_round == 3
