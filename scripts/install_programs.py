"""Install programs from conda-forge next to this interpreter, unless usable ones exist.

Replicated coordinators need etcd. Only the tests need weed, the S3 server of SeaweedFS.
"""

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

ETCD_VERSIONS = "|".join(
    f">={major}.{minor}.{patch},<{major}.{minor + 1}"
    for (major, minor), patch in MIN_PATCH_VERSIONS.items()
)
PACKAGES = {"etcd": f"etcd {ETCD_VERSIONS}", "weed": "seaweedfs >=4.18,<5"}
DEFAULT_DIRECTORY = Path(sys.executable).parent


def find_program(name: str) -> str | None:
    """Return the path of a usable program `name`, if there is one."""
    if name != "etcd":
        return shutil.which(name, path=DEFAULT_DIRECTORY)
    with suppress(HearthlineError):
        return find_binary(name)
    return None


async def install_program(name: str, output_directory: Path) -> Path:
    """Copy the statically linked program `name` to `output_directory`, and return its path."""
    records = await rattler.solve(
        ["conda-forge"], [PACKAGES[name]], virtual_packages=rattler.VirtualPackage.detect()
    )
    output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as prefix:
        await rattler.install(records, prefix, show_progress=False)
        return Path(shutil.copy(Path(prefix, "bin", name), output_directory))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=PACKAGES)
    parser.add_argument("--output-directory", type=Path, help="install here even if they exist")
    options = parser.parse_args()
    for name in options.names:
        path = None if options.output_directory else find_program(name)
        directory = options.output_directory or DEFAULT_DIRECTORY
        print(path or asyncio.run(install_program(name, directory)))


if __name__ == "__main__":
    main()
