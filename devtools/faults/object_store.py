"""A real S3 server: SeaweedFS, which `scripts/install_programs.py` installs."""

import asyncio
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import aiohttp

from hearthline.pool.config import find_free_ports
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.storage.bucket import Bucket
from hearthline.timing import POLL_INTERVAL_S

# With these in the environment, the client never asks for a cloud machine's role.
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": "test-secret"}

_START_TIMEOUT_S = 300


@contextmanager
def run_object_store(
    directory: Path, address: str = "127.0.0.1"
) -> Iterator[tuple["subprocess.Popen[bytes]", ObjectStoreConfig]]:
    """Yield the process and its bucket's configuration. `CREDENTIALS` must be in `os.environ`."""
    assert CREDENTIALS.items() <= os.environ.items()
    if (binary := shutil.which("weed", path=Path(sys.executable).parent)) is None:
        raise HearthlineError("SeaweedFS is missing; run scripts/install_programs.py")
    names = [
        f"{name}.port{end}" for name in ("master", "volume", "filer", "s3") for end in ("", ".grpc")
    ]
    ports = dict(zip(names, find_free_ports(len(names)), strict=True))
    options = ports | {
        "dir": ".",
        "ip": address,
        "s3": "true",
        "s3.port.iceberg": 0,
        "s3.localSocket": "s3.sock",
        "filer.localSocket": "filer.sock",
        "master.peers": "none",
        "master.telemetry": "false",
        "master.volumeSizeLimitMB": 1000,
        "volume.max": 100,
    }
    command = [binary, "server", *(f"-{name}={value}" for name, value in options.items())]
    config = ObjectStoreConfig("pool", f"http://{address}:{ports['s3.port']}")
    directory.mkdir()

    async def create_bucket() -> None:
        url = f"http://{address}:{ports['filer.port']}/buckets/{config.bucket}/"
        while process.poll() is None:
            with suppress(aiohttp.ClientError, RefusedError):
                async with aiohttp.request("POST", url):
                    return await Bucket(config, "probe").upload_blob(Path(__file__), "probe", 0)
            await asyncio.sleep(POLL_INTERVAL_S)
        raise HearthlineError(f"SeaweedFS exited: {(directory / 'log').read_text()}")

    with (
        (directory / "log").open("w") as log,
        subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process,
    ):
        try:
            asyncio.run(asyncio.wait_for(create_bucket(), _START_TIMEOUT_S))
            yield process, config
        finally:
            process.kill()
