import signal

import pytest
from hypothesis import settings

import hearthline.model  # noqa: F401  # pins the CPU kernels before any test imports torch

SLOW_DIRECTORIES = ["faults", "system", "operations", "bench", "model", "replication"]

# Fixed examples and no time limits. `--hypothesis-profile default` searches at random instead.
settings.load_profile("ci")


def pytest_configure():
    """Let subprocesses receive SIGINT, which a shell's background job inherits as ignored."""
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Order the tests so that the processes of `--dist loadgroup` finish at about the same time.

    The tests of a file that has a module-scoped fixture stay in one process, and start first.
    """
    grouped_paths = {item.path for item in items if has_module_fixture(item)}
    for item in items:
        if item.path in grouped_paths:
            item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}.{item.path.stem}"))

    def rank_item(item):
        name = item.path.parent.name
        if name not in SLOW_DIRECTORIES:
            return (2, 0)
        return (item.path not in grouped_paths, SLOW_DIRECTORIES.index(name))

    items.sort(key=rank_item)


def has_module_fixture(item):
    definitions = item._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope == "module" for overrides in definitions)


@pytest.fixture(scope="session", autouse=True)
def isolate_data_directory(tmp_path_factory):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path_factory.mktemp("data")))
        yield
