"""A pool with over 100 keys and rounds fits every screen, also behind TLS and a proxy."""

import asyncio
import contextlib

import pytest
from playwright.async_api import expect

from hearthline.pool.config import build_local_config
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.scoring.measurements import ScoringConfig
from tests.coordinator.test_dashboard import CHROMIUM, find_section, open_fragment, open_page
from tests.support.nginx import NGINX, run_nginx
from tests.support.synthetic_pool import derive_key

pytestmark = pytest.mark.skipif(None in (CHROMIUM, NGINX), reason="needs chromium and nginx")

WIDTHS = (320, 700, 701, 768, 800, 820, 844, 1000, 1001, 1024, 1280)
OVERFLOW_SCRIPT = """(isWide) => [document.documentElement, ...document.querySelectorAll("section"),
    ...(isWide ? [] : document.querySelectorAll(".table"))]
    .filter((element) => element.scrollWidth > element.clientWidth + 1)
    .map((element) => element.textContent.slice(0, 60))"""


async def wait_for_port(address):
    async with asyncio.timeout(120):
        while True:
            with contextlib.suppress(ConnectionRefusedError):
                (await asyncio.open_connection(*address.split(":")))[1].close()
                return
            await asyncio.sleep(0.05)


async def test_every_view_fits_every_width_behind_a_proxy_with_a_path(cluster, tmp_path):
    await cluster.change_parameters(scoring=ScoringConfig(gradient_batch_count=1))
    number = 0
    while number < 100:
        await cluster.open_round(commit_window_ms=1)
        await cluster.close_commits()
        number = (await cluster.finish_round()).round_number
    number = (await cluster.run_round(130)).round_number
    key = get_public_key(derive_key("worker"))
    address = build_local_config(1, 1).storage[0].listen
    upstream = cluster.pool.config.coordinators[0].listen
    with run_nginx(tmp_path, address, upstream, upstream):
        await wait_for_port(address)
        async with open_page(cluster, f"https://{address}/pool") as page:
            for fragment, section, row_count in (
                ("", page.locator("#rounds"), 10),
                ("rounds", find_section(page, "Final rounds"), 100),
                (f"round/{number}", find_section(page, "Workers"), 100),
                ("balances", find_section(page, "Balances"), 100),
                (key, find_section(page, "History"), 10),
                ("validators", find_section(page, "Validators"), 4),
            ):
                await open_fragment(page, fragment)
                await expect(section.locator("tbody tr")).to_have_count(row_count)
                for width in WIDTHS:
                    await page.set_viewport_size({"width": width, "height": 800})
                    assert await page.evaluate(OVERFLOW_SCRIPT, width > 1000) == [], width
