"""Install etcd from conda-forge next to this interpreter, unless a supported one exists."""

import argparse
import asyncio
import shutil
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import rattler

from hearthline.coordinator.replication.etcd_process import MIN_PATCH_VERSIONS, find_binary
from hearthline.protocol.errors import HearthlineError


async def install_etcd(output_directory: Path) -> None:
    """Copy the statically linked etcd binary of conda-forge to `output_directory`."""
    versions = "|".join(
        f">={major}.{minor}.{patch},<{major}.{minor + 1}"
        for (major, minor), patch in MIN_PATCH_VERSIONS.items()
    )
    records = await rattler.solve(
        ["conda-forge"], [f"etcd {versions}"], virtual_packages=rattler.VirtualPackage.detect()
    )
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as prefix:
        await rattler.install(records, prefix, show_progress=False)
        shutil.copy(Path(prefix, "bin", "etcd"), output_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, help="install here even if etcd exists")
    output_directory = parser.parse_args().output_directory
    if output_directory is None:
        output_directory = Path(sys.executable).parent
        with suppress(HearthlineError):
            print(find_binary("etcd"))
            return
    asyncio.run(install_etcd(output_directory))
    print(output_directory / "etcd")


if __name__ == "__main__":
    main()
