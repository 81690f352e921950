"""`reward_unit` in the commands, the API, the dashboard and the settlements."""

import asyncio
import csv

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from hearthline.pool.config_editing import override_parameters
from hearthline.pool.settlement_files import get_settlement_path
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.ledger.settlements import is_settlement_authentic
from hearthline.protocol.parameters import Parameters
from tests.coordinator.test_dashboard import open_page
from tests.coordinator.test_settlements import set_addresses
from tests.support.operations import invoke_command


async def read_output(*arguments):
    result = await asyncio.to_thread(invoke_command, *arguments)
    assert result.exit_code == 0, result.output
    return result.stdout


@pytest.mark.parametrize("unit", ["=1+1", "<b>", '"USD\\n"', '"USD "', "x" * 33, "5"])
def test_unit_is_short_plain_text(unit):
    with pytest.raises(HearthlineError, match="reward_unit"):
        override_parameters(Parameters(), [f"reward_unit={unit}"])


async def test_unit_is_named_everywhere_and_changes_no_earlier_settlement(cluster):
    pool, url, key = cluster.pool, cluster.urls["coordinator-0"], next(iter(cluster.validator_keys))
    await set_addresses(cluster, cluster.validator_keys)
    await cluster.run_round()
    await read_output("settle", pool.path)
    first_export = await read_output("settlement", url, "--number=1")
    await read_output("pool", "set", pool.path, "reward_unit=micro-USD")
    await cluster.run_round()

    output = await read_output("settle", pool.path, '--exec=echo "id $HEARTHLINE_REWARD_UNIT"')
    assert "transfer id micro-USD" in output and "micro-USD, root" in output
    assert await read_output("settlement", url, "--number=1") == first_export
    assert "reward_unit" not in first_export
    with get_settlement_path(pool, 2).with_suffix(".csv").open() as file:
        assert {row["reward_unit"] for row in csv.DictReader(file)} == {"micro-USD"}
    settlement = await cluster.client.get_recorded_settlement(2)
    identity = (pool.pool_id, pool.genesis.pool_key)
    assert is_settlement_authentic(settlement, *identity)
    assert not is_settlement_authentic(replace(settlement, reward_unit="USD"), *identity)

    for command in (
        ("status", url),
        ("status", url, "--json"),
        ("balances", url),
        ("settlement", url),
        ("rewards", url, "--key", get_public_key(key)),
        ("statement", url, "--key", get_public_key(key)),
        ("pool", "validators", pool.path),
        ("plan", "--workers=100", "--validators=20", "--set=reward_unit=micro-USD"),
    ):
        assert "micro-USD" in await read_output(*command), command
    async with open_page(cluster) as page:
        await expect(page.locator("#pool")).to_contain_text("amounts in micro-USD")
        await expect(page.locator("#join")).to_contain_text("micro-USD per round")
