#!/usr/bin/env python3
"""Rewrite the table in each settings section of docs/configuration.md from the definitions."""

import re
from pathlib import Path

import msgspec

from hearthline.pool import config
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.pool.toml_file import get_description
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.protocol.training.procedure import TrainingConfig

PAGE_PATH = Path(__file__).parents[1] / "docs" / "configuration.md"
SECTIONS: dict[str, type[msgspec.Struct]] = {
    "[[coordinators]]": config.CoordinatorConfig,
    "[[storage]]": config.StorageConfig,
    "[tls]": config.TlsConfig,
    "[etcd]": config.EtcdConfig,
    "[object_store]": ObjectStoreConfig,
    "[parameters]": Parameters,
    "[parameters.scoring]": ScoringConfig,
    "[parameters.training]": TrainingConfig,
}


def format_table(struct_type: type[msgspec.Struct]) -> str:
    """Return one row for each setting of `struct_type`."""
    lines = ["| Name | Default | Meaning |", "|---|---|---|"]
    for field in msgspec.structs.fields(struct_type):
        if description := get_description(field):
            has_default = field.default not in (msgspec.NODEFAULT, msgspec.UNSET, None, "")
            default = f"`{msgspec.json.encode(field.default).decode()}` " if has_default else ""
            lines.append(f"| `{field.name}` | {default}| {description} |")
    return "\n".join(lines) + "\n"


def format_page(page: str) -> str:
    """Return `page` with a current table directly below each heading of SECTIONS."""
    for name, struct_type in SECTIONS.items():
        heading = f"## `{name}`\n\n"
        before, after = re.split(rf"{re.escape(heading)}(?:\|.*\n)*", page)
        page = before + heading + format_table(struct_type) + after
    return page


if __name__ == "__main__":
    PAGE_PATH.write_text(format_page(PAGE_PATH.read_text()))
