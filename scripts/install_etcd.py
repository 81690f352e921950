"""Install etcd from conda-forge next to this interpreter, unless it is already on PATH."""

import argparse
import asyncio
import shutil
import sys
import tempfile
from pathlib import Path

import rattler


async def install_etcd(output_directory: Path) -> None:
    """Copy the statically linked etcd binary of conda-forge to `output_directory`."""
    records = await rattler.solve(
        ["conda-forge"], ["etcd >=3.4.16,<3.6"], virtual_packages=rattler.VirtualPackage.detect()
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
        if existing := shutil.which("etcd") or shutil.which("etcd", path=output_directory):
            print(existing)
            return
    asyncio.run(install_etcd(output_directory))
    print(output_directory / "etcd")


if __name__ == "__main__":
    main()
