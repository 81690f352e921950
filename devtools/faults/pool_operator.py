"""The operator's steps of the documented procedures for changing nodes."""

import asyncio
import sys
from contextlib import suppress

import msgspec
from yarl import URL

from devtools.faults.namespaces import run_command
from hearthline.cli.connections import lock_config
from hearthline.client.failover import REQUEST_ERRORS
from hearthline.client.sessions import create_session, read_response
from hearthline.client.storage_transport import HEALTH_DETAILS_PATH
from hearthline.operations.administration import StorageReport
from hearthline.pool.config import PoolConfig, read_config, write_config
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.errors import HearthlineError
from hearthline.timing import CHECK_INTERVAL_S, REQUEST_TIMEOUT_S

_COMMAND_RETRY_DELAY_S = 3


class PoolOperator:
    """Edits the pool.toml of `pool`, runs commands on it, and keeps `pool.config` current."""

    def __init__(self, pool: PoolDirectory) -> None:
        self._pool = pool

    def write_config(self, config: PoolConfig) -> None:
        """Replace pool.toml, which each server reads when it starts."""
        write_config(self._pool.config_path, config)
        self._reload_config()

    async def change_address(self, name: str, address: str) -> None:
        """Put `address` into each URL of server `name` in pool.toml, once no command edits it."""
        with await asyncio.to_thread(lock_config, self._pool.path):
            document = msgspec.to_builtins(read_config(self._pool.config_path))
            tables = [*document["coordinators"], *document["storage"]]
            table = next(table for table in tables if table["name"] == name)
            for key in [key for key in table if key.endswith("url")]:
                table[key] = str(URL(table[key]).with_host(address))
            self.write_config(msgspec.convert(document, PoolConfig))

    async def run_pool_command(self, command: str, *arguments: str) -> None:
        """Repeat `hearthline pool COMMAND` until it succeeds. Failures go to operator.log."""
        prefix = (sys.executable, "-m", "hearthline", "pool", command, self._pool.path)
        while True:
            try:
                await asyncio.to_thread(run_command, *prefix, *arguments)
            except HearthlineError as error:
                with (self._pool.path / "operator.log").open("a") as log:
                    print(command, error, file=log)
                await asyncio.sleep(_COMMAND_RETRY_DELAY_S)
            else:
                return self._reload_config()

    async def wait_for_handover(self, url: str) -> None:
        """Wait until the `pending_repair_count` of the storage node at `url` is 0."""
        async with create_session(self._pool.config.ca_file) as session:
            while True:
                with suppress(*REQUEST_ERRORS):
                    async with (
                        asyncio.timeout(REQUEST_TIMEOUT_S),
                        session.get(url + HEALTH_DETAILS_PATH) as response,
                    ):
                        data = await read_response(response)
                    if not msgspec.json.decode(data, type=StorageReport).pending_repair_count:
                        return
                await asyncio.sleep(CHECK_INTERVAL_S)

    def _reload_config(self) -> None:
        vars(self._pool).pop("config", None)  # a cached property
