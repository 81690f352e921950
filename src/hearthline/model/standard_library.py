"""The built-in text: Python's reference manual for pretraining, and its source code for pools."""

import sys
import sysconfig
from pathlib import Path

# Generated tables, the manual, and packages that distributions ship separately.
_EXCLUDED_MODULES = frozenset(
    {"distutils", "encodings", "ensurepip", "idlelib", "lib2to3", "pydoc_data", "this"}
    | {"tkinter", "turtle", "turtledemo", "venv"}
)


def read_pretraining_documents() -> list[str]:
    """Return the English text (about 0.7 MB) on which the preset base models are trained."""
    from pydoc_data.topics import topics

    return list(topics.values())


def list_pool_files() -> list[Path]:
    """Return the UTF-8 source files (about 7.5 MB) that no preset base model has seen."""
    root = Path(sysconfig.get_path("stdlib"))
    return sorted(
        path
        for name in sys.stdlib_module_names - _EXCLUDED_MODULES
        for path in (*root.glob(f"{name}.py"), *root.glob(f"{name}/**/*.py"))
        if {"test", "tests"}.isdisjoint(path.relative_to(root).parts) and path.stat().st_size
    )
