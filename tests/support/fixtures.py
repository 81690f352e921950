"""The archives in tests/fixtures, which earlier releases wrote."""

import re
import tarfile
from pathlib import Path

from hearthline.pool.config import find_free_ports

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures"


def extract_fixture(name, path):
    """Extract the archive `name` into `path`, and move its nodes to free ports."""
    with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.xz") as archive:
        archive.extractall(path)
    config_path, ports = path / "pool" / "pool.toml", {}
    text = re.sub(
        r"(?<=127\.0\.0\.1:)\d+",
        lambda match: ports.setdefault(match[0], str(*find_free_ports(1))),
        config_path.read_text(),
    )
    config_path.write_text(text)
    return path
