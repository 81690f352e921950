"""The `hearthline pool` commands that add and remove storage nodes and coordinators."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hearthline.cli.connections import change_config, lock_config
from hearthline.cli.options import JsonOption, NameArgument, PoolArgument
from hearthline.cli.output import print_result
from hearthline.cli.pool import print_changes
from hearthline.protocol.errors import HearthlineError

if TYPE_CHECKING:
    from hearthline.operations.administration import Change
    from hearthline.operations.connection import PoolClients
    from hearthline.pool.directory import PoolDirectory

NodeUrlArgument = Annotated[
    str, typer.Argument(metavar="URL", help="https://HOST:PORT of the node.")
]

app = typer.Typer()


@app.command("add-storage")
def add_storage_node(
    pool_path: PoolArgument,
    name: NameArgument,
    url: NodeUrlArgument,
    host: Annotated[str, typer.Option(help="Its machine.  [default: the host of URL]")] = "",
    site: Annotated[str, typer.Option(help="Its data center.")] = "",
    processes: Annotated[
        int, typer.Option(min=1, max=256, help="One per core; each uses the next port.")
    ] = 1,
    as_json: JsonOption = False,
) -> None:
    """Add a storage node to the pool and to pool.toml."""
    from msgspec.structs import replace

    from hearthline.operations.administration import apply_storage_nodes, write_token_versions
    from hearthline.operations.storage_tokens import fetch_unused_token_version
    from hearthline.pool.config import get_configured_name
    from hearthline.pool.config_editing import add_node, build_storage_config, read_config_with_node

    try:
        config = replace(
            build_storage_config(name, url), host=host, site=site, process_count=processes
        )
    except ValueError as error:
        raise HearthlineError(str(error)) from error

    async def register_node(connection: "PoolClients", pool: "PoolDirectory") -> list["Change"]:
        versions = {node.name: node.token_version for node in pool.config.storage}
        version = versions.get(name, await fetch_unused_token_version(connection))
        table = replace(config, token_version=version)
        nodes = {node.name: node for node in connection.info.storage_nodes}
        for node in read_config_with_node(pool.config_path, table).storage_nodes:
            if get_configured_name(node) == name:
                nodes[node.name] = node
            elif node.name in nodes:  # its host may now be shared, or no longer the only one
                nodes[node.name] = replace(nodes[node.name], host=node.host)
        changes = await apply_storage_nodes(connection, list(nodes.values()))
        add_node(pool.config_path, table)
        await write_token_versions(connection, pool)
        return changes

    print_changes(change_config(pool_path, register_node), as_json)


@app.command("remove-storage")
def remove_storage_node(
    pool_path: PoolArgument, name: NameArgument, as_json: JsonOption = False
) -> None:
    """Remove a storage node, which then hands over its blobs."""
    from hearthline.operations.administration import apply_storage_nodes
    from hearthline.pool.config import get_configured_name
    from hearthline.pool.config_editing import remove_node

    async def unregister_node(connection: "PoolClients", pool: "PoolDirectory") -> list["Change"]:
        others = [
            node for node in connection.info.storage_nodes if get_configured_name(node) != name
        ]
        changes = await apply_storage_nodes(connection, others)
        if not changes or any(node.name == name for node in pool.config.storage):
            remove_node(pool.config_path, "storage", name)
        return changes

    print_changes(change_config(pool_path, unregister_node), as_json)


@app.command("storage-files")
def export_storage_files(
    pool_path: PoolArgument,
    name: NameArgument,
    path: Annotated[Path, typer.Argument(metavar="DIRECTORY", file_okay=False)],
    as_json: JsonOption = False,
) -> None:
    """Write a storage machine's pool directory, without the secret."""
    from hearthline.operations.storage_tokens import write_storage_files
    from hearthline.pool.directory import PoolDirectory

    write_storage_files(PoolDirectory(pool_path), name, path)
    text = f"Copy {path} to the machine of {name}, and add its TLS certificate and key."
    print_result({"directory": path}, text, as_json)


@app.command("rotate-token")
def rotate_token(pool_path: PoolArgument, name: NameArgument, as_json: JsonOption = False) -> None:
    """Revoke a storage node's token, and issue a new one."""
    from hearthline.operations.storage_tokens import rotate_storage_token

    version = change_config(
        pool_path, lambda connection, pool: rotate_storage_token(connection, pool, name)
    )
    text = (
        f"Revoked the token of {name}. Restart the node, with new files from "
        "`hearthline pool storage-files` if it runs on another machine."
    )
    print_result({"name": name, "token_version": version}, text, as_json)


@app.command("add-coordinator")
def add_coordinator(
    pool_path: PoolArgument, name: NameArgument, url: NodeUrlArgument, as_json: JsonOption = False
) -> None:
    """Add a coordinator to pool.toml.

    It also uses the four ports after the port of URL: three for etcd, and one for validators.
    """
    from hearthline.pool.config_editing import add_node, build_coordinator_config

    node = build_coordinator_config(name, url, is_replicated=True)
    with lock_config(pool_path):
        add_node(_open_replicated_pool(pool_path, min_coordinator_count=2).config_path, node)
    text = f"Copy pool.toml to every machine, restart the nodes one at a time, then start {name}."
    print_result(node, text, as_json)


@app.command("remove-coordinator")
def remove_coordinator(
    pool_path: PoolArgument, name: NameArgument, as_json: JsonOption = False
) -> None:
    """Remove a coordinator from pool.toml."""
    from hearthline.pool.config_editing import remove_node

    with lock_config(pool_path):
        pool = _open_replicated_pool(pool_path, min_coordinator_count=3)
        remove_node(pool.config_path, "coordinators", name)
    text = f"Copy pool.toml to the other machines, restart them one at a time, then stop {name}."
    print_result({"name": name}, text, as_json)


def _open_replicated_pool(pool_path: Path, min_coordinator_count: int) -> "PoolDirectory":
    from hearthline.pool.directory import PoolDirectory

    pool = PoolDirectory(pool_path)
    if len(pool.config.coordinators) < min_coordinator_count:
        raise HearthlineError(
            "one coordinator and several keep different logs; to change between them, back up "
            "the pool, edit pool.toml and restore"
        )
    return pool
