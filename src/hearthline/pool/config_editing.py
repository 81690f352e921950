"""Builds node entries from URLs, and edits pool.toml without losing its comments."""

import tomllib
from collections.abc import Iterable, Iterator, MutableMapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import msgspec
import tomlkit

from hearthline.compat.v1.parameters import remove_obsolete_settings
from hearthline.pool.config import (
    CoordinatorConfig,
    PoolConfig,
    StorageConfig,
    convert_config,
    is_loopback_url,
    read_config,
    write_config,
)
from hearthline.pool.coordinator_list import CoordinatorList
from hearthline.pool.files import write_atomically
from hearthline.pool.toml_file import build_table, convert_table, read_table
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters

_STANDARD_PORTS = {"http": 80, "https": 443}
_DEFAULT_COORDINATOR_PORT = 7400
_JOB_OPTIONS = (
    *("model", "revision", "data", "rank", "alpha", "target_modules", "chat_template"),
    *("sequence_length", "batch_sequence_count"),
)
_NODE_SETTINGS = {
    *PoolConfig.__struct_fields__,
    *CoordinatorConfig.__struct_fields__,
    *StorageConfig.__struct_fields__,
}


def _split_url(url: str) -> tuple[str, int]:
    """Return the host, with the brackets of an IPv6 address, and the port of `url`."""
    try:
        parts = urlsplit(url)
        if parts.scheme not in _STANDARD_PORTS or not parts.hostname or parts.port == 0:
            raise ValueError("a part is missing")
    except ValueError as error:
        raise HearthlineError(
            f"invalid node URL {url!r}; expected https://HOST[:PORT] or http://HOST[:PORT]"
        ) from error
    host = f"[{parts.hostname}]" if ":" in parts.hostname else parts.hostname
    return host, parts.port or _STANDARD_PORTS[parts.scheme]


def build_storage_config(name: str, url: str) -> StorageConfig:
    """Return a node that listens on the port of `url`: on all interfaces, or only on loopback."""
    host, port = _split_url(url)
    if not is_loopback_url(url):
        host = "*"  # IPv4 and IPv6, since a host name can have either kind of address
    return StorageConfig(name, url.rstrip("/"), f"{host}:{port}")


def build_coordinator_config(name: str, url: str, *, is_replicated: bool) -> CoordinatorConfig:
    """Return a coordinator at `url`: etcd gets the next three ports, and validators the fourth."""
    host, port = _split_url(url)
    if port in _STANDARD_PORTS.values():  # the ports after these belong to other services
        port = _DEFAULT_COORDINATOR_PORT
    etcd_urls = [f"https://{host}:{port + offset}" if is_replicated else "" for offset in (1, 2, 3)]
    public = build_storage_config(name, url)
    internal = build_storage_config(name, f"{urlsplit(url).scheme}://{host}:{port + 4}")
    fields = [name, public.url, public.listen, *etcd_urls, internal.url, internal.listen]
    return CoordinatorConfig(*fields)


def locate_parameter(name: str) -> list[str]:
    """Return the path of the parameter `name`. Its table may be omitted if only one defines it."""
    path = name.removeprefix("parameters.").split(".")
    if len(path) > 1 or path[0] in Parameters.__struct_fields__:
        return path
    table_names = [
        field.name
        for field in msgspec.structs.fields(Parameters)
        if path[0] in getattr(field.type, "__struct_fields__", ())
    ]
    if len(table_names) > 1:
        choices = " or ".join(f"{table_name}.{path[0]}" for table_name in table_names)
        raise HearthlineError(f"{name} is ambiguous; write {choices}")
    return [*table_names, *path]


def _check_is_parameter(name: str) -> None:
    """Raise if `name` is a setting that exists, but is no parameter."""
    parts = name.removeprefix("parameters.").replace("-", "_").split(".")
    if parts[-1] in _JOB_OPTIONS:
        raise HearthlineError(
            f"{parts[-1]} is immutable within a job; choose it with "
            f"--{parts[-1].replace('_', '-')} of `hearthline init` or `hearthline pool start-job`"
        )
    if parts[0] in ("pool_id", "pool_key", "secret"):
        raise HearthlineError(f"{parts[0]} is immutable; only a new pool has another")
    if parts[0] in _NODE_SETTINGS:
        raise HearthlineError(
            f"{name} is no parameter; edit it in pool.toml, and restart the nodes"
        )


def _assign_values(parameters: MutableMapping[str, Any], assignments: Iterable[str]) -> None:
    for assignment in assignments:
        name, separator, text = map(str.strip, assignment.partition("="))
        _check_is_parameter(name)
        *table_names, field_name = locate_parameter(name)
        if not separator or table_names not in ([], ["scoring"], ["training"]):
            raise HearthlineError(
                f"{assignment!r} is not NAME=VALUE, scoring.NAME=VALUE or training.NAME=VALUE"
            )
        try:
            value = tomllib.loads(f"value = {text}")["value"]
        except tomllib.TOMLDecodeError:
            value = text  # a string without quotes
        table = parameters
        for table_name in table_names:
            table.setdefault(table_name, {})
            table = table[table_name]
        table[field_name] = value


def override_parameters(parameters: Parameters, assignments: Iterable[str]) -> Parameters:
    """Return `parameters` with `assignments` such as `scoring.mode=exact` applied."""
    values = msgspec.to_builtins(parameters)
    _assign_values(values, assignments)
    return convert_table(values, Parameters, "invalid parameter")


def list_assigned_names(assignments: Iterable[str]) -> list[str]:
    """Return the parameter names in `assignments`, without their tables."""
    return [item.partition("=")[0].strip().rpartition(".")[2] for item in assignments]


def list_assignments(parameters: Parameters, names: Iterable[str]) -> list[str]:
    """Return NAME=VALUE for each of `names`."""
    assignments = []
    for name in names:
        value = msgspec.to_builtins(parameters)
        for part in locate_parameter(name):
            value = value[part]
        assignments.append(f"{name}={msgspec.json.encode(value).decode()}")
    return assignments


def _read_document(path: Path) -> Any:
    read_config(path)
    return tomlkit.parse(path.read_text(encoding="utf-8-sig"))


def _convert_document(path: Path, document: Any) -> PoolConfig:
    source = f"the change would make {path} invalid"
    try:
        return convert_config(tomllib.loads(tomlkit.dumps(document)), source)
    except tomllib.TOMLDecodeError as error:
        raise HearthlineError(f"{source}: {error}") from error


@contextmanager
def _edit_document(path: Path) -> Iterator[Any]:
    """Yield the document at `path`, and write it back if it is still a valid configuration."""
    yield (document := _read_document(path))
    _convert_document(path, document)
    write_atomically(path, tomlkit.dumps(document).encode())


def _assign_parameters(document: Any, assignments: Iterable[str]) -> None:
    document.setdefault("parameters", {})
    _assign_values(document["parameters"], assignments)


def check_parameters(path: Path, assignments: Iterable[str]) -> None:
    """Raise if `write_parameters` would refuse `assignments`."""
    _assign_parameters(document := _read_document(path), assignments)
    _convert_document(path, document)


def write_parameters(path: Path, assignments: Iterable[str]) -> None:
    """Apply `assignments` to the parameters in pool.toml at `path`."""
    with _edit_document(path) as document:
        _assign_parameters(document, assignments)


def upgrade_config(path: Path, parameters: Parameters) -> dict[str, Any]:
    """Rewrite pool.toml at `path` with `parameters`, and keep the file of release 0.1.0 beside it.

    Return the operator's values of the settings that no longer exist.
    """
    config, old_path = convert_config(read_table(path), str(path)), path.with_suffix(".0.1.0.toml")
    if not old_path.exists():
        write_atomically(old_path, path.read_bytes())
    write_config(path, msgspec.structs.replace(config, parameters=parameters))
    return remove_obsolete_settings(read_table(old_path).get("parameters", {}))


def write_token_version(path: Path, name: str, token_version: int) -> None:
    """Set the token version of storage node `name` in pool.toml at `path`."""
    with _edit_document(path) as document:
        for table in document["storage"]:
            if table["name"] == name:
                table["token_version"] = token_version


def _append_node(path: Path, document: Any, node: CoordinatorConfig | StorageConfig) -> None:
    config = _convert_document(path, document)
    if node not in (*config.coordinators, *config.storage):
        tables = document["storage" if isinstance(node, StorageConfig) else "coordinators"]
        tables.append(build_table(node).add(tomlkit.nl()))


def write_coordinators(path: Path, coordinators: CoordinatorList) -> None:
    """Put `coordinators` into pool.toml at `path`, unless its list is as recent."""
    config = read_config(path)
    if coordinators.version <= (config.coordinators_version or 0):
        return
    nodes = coordinators.merge_nodes(config)
    with _edit_document(path) as document:
        tables = document["coordinators"]
        tables.extend(
            build_table(node).add(tomlkit.nl()) for node in nodes if node not in config.coordinators
        )
        for index, node in reversed(list(enumerate(config.coordinators))):
            if node not in nodes:
                del tables[index]
        document["coordinators_version"] = coordinators.version


def read_config_with_node(path: Path, node: CoordinatorConfig | StorageConfig) -> PoolConfig:
    """Return the configuration that `add_node` would write."""
    _append_node(path, document := _read_document(path), node)
    return _convert_document(path, document)


def add_node(path: Path, node: CoordinatorConfig | StorageConfig) -> None:
    """Add `node` to pool.toml at `path`, unless it is already there with the same addresses."""
    with _edit_document(path) as document:
        _append_node(path, document, node)
        _delete_removed_storage(document, node.name)


def _delete_removed_storage(document: Any, name: str) -> None:
    tables = document.get("removed_storage", [])
    for index in reversed(range(len(tables))):
        if tables[index]["name"] == name:
            del tables[index]
    if not tables:
        document.pop("removed_storage", None)


def remove_node(path: Path, table_name: str, name: str) -> None:
    """Remove the node `name` from the array `table_name` of pool.toml at `path`.

    A storage node moves to `removed_storage`, so that it can restart during its handover.
    """
    with _edit_document(path) as document:
        names = [table["name"] for table in document[table_name]]
        if name not in names:
            raise HearthlineError(
                f"[[{table_name}]] of {path} has no node {name!r}; it has {', '.join(names)}"
            )
        if table_name == "storage":
            table = build_table(_convert_document(path, document).get_storage_config(name))
            _delete_removed_storage(document, name)
            document.setdefault("removed_storage", tomlkit.aot()).append(table.add(tomlkit.nl()))
        del document[table_name][names.index(name)]
