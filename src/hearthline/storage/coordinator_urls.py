"""Remembers the logged coordinators, so that a node restarts after those of pool.toml have left."""

import asyncio
import logging
from pathlib import Path

from hearthline.client.coordinator import CoordinatorClient
from hearthline.pool.files import write_atomically
from hearthline.timing import CHECK_INTERVAL_S

_URLS_FILE = "coordinator-urls"

_logger = logging.getLogger(__name__)


def read_coordinator_urls(directory: Path) -> list[str]:
    """Return the URLs that `save_coordinator_urls` last wrote to the data `directory`."""
    path = directory / _URLS_FILE
    return path.read_text().split() if path.exists() else []


async def save_coordinator_urls(coordinator: CoordinatorClient, directory: Path) -> None:
    """Write each logged list of coordinators to `directory`, until cancelled."""
    saved_urls: tuple[str, ...] = ()
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        if (urls := coordinator.logged_urls) != saved_urls:
            saved_urls, content = urls, "\n".join(urls).encode()
            try:
                await asyncio.to_thread(write_atomically, directory / _URLS_FILE, content)
            except OSError as error:
                _logger.warning("cannot save the coordinators' URLs: %s", error)
