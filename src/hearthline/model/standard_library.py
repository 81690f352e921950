"""The built-in corpus: the Python standard library, split into pretraining and pool text."""

import sys
import sysconfig
from pathlib import Path

_PRETRAINING_MODULES = frozenset(
    {"asyncio", "email", "html", "http", "json", "logging", "urllib", "wsgiref", "xml", "xmlrpc"}
)
# Generated tables, and packages that distributions ship separately.
_EXCLUDED_MODULES = frozenset(
    {"distutils", "encodings", "ensurepip", "idlelib", "lib2to3", "pydoc_data", "this"}
    | {"tkinter", "turtle", "turtledemo", "venv"}
)


def _list_source_files(module_names: frozenset[str]) -> list[Path]:
    root = Path(sysconfig.get_path("stdlib"))
    return sorted(
        path
        for name in module_names
        for path in (*root.glob(f"{name}.py"), *root.glob(f"{name}/**/*.py"))
        if {"test", "tests"}.isdisjoint(path.relative_to(root).parts) and path.stat().st_size
    )


def list_pretraining_files() -> list[Path]:
    """Return the UTF-8 source files (about 2 MB) on which the preset base models are trained."""
    return _list_source_files(_PRETRAINING_MODULES)


def list_pool_files() -> list[Path]:
    """Return the UTF-8 source files (about 5.5 MB) that no preset base model has seen."""
    return _list_source_files(sys.stdlib_module_names - _PRETRAINING_MODULES - _EXCLUDED_MODULES)
