"""A real S3 server on loopback: SeaweedFS, which `scripts/install_programs.py` installs."""

import contextlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

import aiohttp

from hearthline.pool.config import build_local_config
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.errors import RefusedError
from hearthline.storage.bucket import Bucket
from tests.support.storage_cluster import PARAMETERS, wait_until

# With these in the environment, the client never asks for a cloud machine's role.
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": "test-secret"}


def find_free_ports(count):
    nodes = build_local_config(1, count, PARAMETERS).storage
    return [int(node.listen.rpartition(":")[2]) for node in nodes]


@contextlib.asynccontextmanager
async def run_seaweedfs(directory):
    """Yield the process and its bucket's configuration. `CREDENTIALS` must be in `os.environ`."""
    assert CREDENTIALS.items() <= os.environ.items()
    binary = shutil.which("weed", path=Path(sys.executable).parent)
    assert binary, "SeaweedFS is missing; run scripts/install_programs.py"
    names = [
        f"{name}.port{end}" for name in ("master", "volume", "filer", "s3") for end in ("", ".grpc")
    ]
    ports = dict(zip(names, find_free_ports(len(names)), strict=True))
    options = ports | {
        "dir": ".",
        "ip": "127.0.0.1",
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
    config = ObjectStoreConfig("pool", f"http://127.0.0.1:{ports['s3.port']}")
    directory.mkdir()

    async def create_bucket():
        assert process.poll() is None, (directory / "log").read_text()
        url = f"http://127.0.0.1:{ports['filer.port']}/buckets/{config.bucket}/"
        with contextlib.suppress(aiohttp.ClientError, RefusedError):
            async with aiohttp.request("POST", url):
                await Bucket(config, "probe").upload_blob(Path(__file__), "probe", 0)
                return True

    with (
        (directory / "log").open("w") as log,
        subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as process,
    ):
        try:
            await wait_until(create_bucket)
            yield process, config
        finally:
            process.kill()
