#!/usr/bin/env python3
"""Rewrite the last two sections of docs/configuration.md from the parameter definitions."""

from pathlib import Path

import msgspec

from hearthline.pool.toml_file import get_description
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig

PAGE_PATH = Path(__file__).parents[1] / "docs" / "configuration.md"
SECTIONS = {"## `[parameters]`": Parameters, "## `[parameters.scoring]`": ScoringConfig}


def format_page(page: str) -> str:
    """Return `page` with current parameter tables."""
    lines = [page.partition(next(iter(SECTIONS)))[0].rstrip()]
    for heading, struct_type in SECTIONS.items():
        lines += ["", heading, "", "| Name | Default | Meaning |", "|---|---|---|"]
        for field in msgspec.structs.fields(struct_type):
            if field.default is not msgspec.NODEFAULT:
                default = msgspec.json.encode(field.default).decode()
                lines.append(f"| `{field.name}` | `{default}` | {get_description(field)} |")
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    PAGE_PATH.write_text(format_page(PAGE_PATH.read_text()))
