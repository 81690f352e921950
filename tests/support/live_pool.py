"""A pool of real processes whose rounds open only when a test asks for one."""

import asyncio
import contextlib
import os
import subprocess
import sys

from nacl.signing import SigningKey

from hearthline.client.coordinator import CoordinatorClient
from hearthline.local.pool import LocalPool
from hearthline.pool.files import write_atomically
from hearthline.protocol.crypto import compute_digest, get_public_key
from hearthline.protocol.entries import RegisterValidator, SetPaused
from tests.support.liveness import wait_until
from tests.support.pools import build_test_parameters, create_tiny_pool

HEARTHLINE = [sys.executable, "-m", "hearthline"]
VALIDATOR_NAMES = [f"validator-{index}" for index in range(3)]


def run_command(*arguments, exit_code=0, **environment):
    """Run `hearthline` with `arguments`, check its exit code and return the finished process."""
    command = [*HEARTHLINE, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)
    assert result.returncode == exit_code, result.stdout + result.stderr
    assert "Traceback" not in result.stderr
    return result


def derive_key(name):
    return SigningKey(bytes.fromhex(compute_digest(name.encode())))


def derive_public_key(name):
    return get_public_key(derive_key(name))


class LivePool(LocalPool):
    def create_key_directory(self, name):
        directory = self.pool.get_node_directory(name)
        write_atomically(directory / "key", bytes(derive_key(name)).hex().encode())
        return directory

    def build_deposit(self, name):
        amount = self.pool.config.parameters.minimum_stake
        return RegisterValidator(derive_public_key(name), amount, name)

    def wait_for_log(self, name, text):
        def has_text():
            self.check_exit_codes()
            return self.get_log_path(name).exists() and text in self.get_log_path(name).read_text()

        wait_until(has_text)

    async def append_entries(self, *entries):
        async with CoordinatorClient(self.urls, operator_token=self.pool.operator_token) as client:
            assert not any(outcome.refusal for outcome in await client.append_entries(entries))

    async def open_round(self):
        """Wait for the latest round to end, open exactly one more, and return its opening."""
        async with CoordinatorClient(self.urls) as client:
            if latest_number := (await client.get_status()).round_number:
                await client.get_header(latest_number, wait=True)
            await self.append_entries(SetPaused(False))
            status = await client.get_status()
            while status.round_number <= latest_number:
                status = await client.get_status(status.version)
            await self.append_entries(SetPaused(True))
            return await client.get_opening(latest_number + 1)


@contextlib.contextmanager
def start_live_pool(path, model_options=None, **overrides):
    """Yield a paused pool of the tiny model whose three validators are ready."""
    defaults = {"quorum_size": 2, "commit_window_ms": 8_000, "reveal_window_ms": 5_000}
    parameters = build_test_parameters(**defaults | overrides)
    pool = create_tiny_pool(
        path, parameters=parameters, secret=bytes(range(32)), model_options=model_options or {}
    )
    with LivePool(pool) as live_pool:
        live_pool.preload_torch()
        live_pool.start_servers()
        for name in VALIDATOR_NAMES:
            live_pool.start_validator(name, directory=live_pool.create_key_directory(name))
        for name in VALIDATOR_NAMES:
            live_pool.wait_for_log(name, "self-test passed")
        deposits = map(live_pool.build_deposit, VALIDATOR_NAMES)
        asyncio.run(live_pool.append_entries(SetPaused(True), *deposits))
        yield live_pool
