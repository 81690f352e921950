"""The `hearthline pool` commands that add and remove storage nodes and coordinators."""

from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hearthline.cli.connections import change_config
from hearthline.cli.options import JsonOption, NameArgument, PoolArgument
from hearthline.cli.output import print_result
from hearthline.cli.pool import print_changes
from hearthline.protocol.errors import HearthlineError

if TYPE_CHECKING:
    from hearthline.operations.administration import Change
    from hearthline.operations.connection import PoolClients
    from hearthline.operations.join_tokens import Invitation
    from hearthline.pool.config import CoordinatorConfig, StorageConfig
    from hearthline.pool.directory import PoolDirectory

NodeUrlArgument = Annotated[
    str, typer.Argument(metavar="URL", help="https://HOST:PORT of the node.")
]

JoinTokenOption = Annotated[
    bool,
    typer.Option(
        "--join-token", help="Print the command with which its machine joins; it is listed then."
    ),
]
LifetimeOption = Annotated[
    int, typer.Option("--token-lifetime-s", min=1, max=30 * 86400, help="Until the token expires.")
]

_DEFAULT_LIFETIME_S = 3600

app = typer.Typer()


def _print_invitation(invitation: "Invitation", as_json: bool) -> None:
    expiry = datetime.fromtimestamp(invitation.expiry_unix_s, UTC)
    text = (
        f"Run this on the machine of {invitation.name} before {expiry:%Y-%m-%d %H:%M:%S} UTC. "
        "The token works for one DIRECTORY; keep it private.\n"
        f"hearthline {invitation.role} DIRECTORY --join {','.join(invitation.urls)} "
        f"--token {invitation.token}"
    )
    print_result(invitation, text, as_json)


@app.command("join-token")
def issue_join_token(
    pool_path: PoolArgument,
    name: NameArgument,
    lifetime_s: LifetimeOption = _DEFAULT_LIFETIME_S,
    as_json: JsonOption = False,
) -> None:
    """Let a new or emptied machine run a node of pool.toml.

    This revokes the node's earlier join token.
    """
    from hearthline.operations.join_tokens import create_join_token

    invitation = change_config(
        pool_path, lambda connection, pool: create_join_token(connection, pool, name, lifetime_s)
    )
    _print_invitation(invitation, as_json)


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
    is_joining: JoinTokenOption = False,
    lifetime_s: LifetimeOption = _DEFAULT_LIFETIME_S,
    as_json: JsonOption = False,
) -> None:
    """Add a storage node to the pool and to pool.toml."""
    from msgspec.structs import replace

    from hearthline.operations.administration import apply_storage_nodes, write_token_versions
    from hearthline.operations.join_tokens import create_join_token
    from hearthline.operations.storage_tokens import fetch_unused_token_version
    from hearthline.pool.config import get_configured_name
    from hearthline.pool.config_editing import add_node, build_storage_config, read_config_with_node

    try:
        config = replace(
            build_storage_config(name, url), host=host, site=site, process_count=processes
        )
    except ValueError as error:
        raise HearthlineError(str(error)) from error

    async def build_table(connection: "PoolClients", pool: "PoolDirectory") -> "StorageConfig":
        versions = {node.name: node.token_version for node in pool.config.storage}
        version = versions.get(name, await fetch_unused_token_version(connection))
        return replace(config, token_version=version)

    async def register_node(connection: "PoolClients", pool: "PoolDirectory") -> list["Change"]:
        table = await build_table(connection, pool)
        nodes = {node.name: node for node in connection.info.storage_nodes}
        for node in read_config_with_node(pool.config_path, table).storage_nodes:
            if get_configured_name(node) == name:
                nodes[node.name] = node
            elif node.name in nodes:  # its host may now be shared, or no longer the only one
                nodes[node.name] = replace(nodes[node.name], host=node.host)
        changes = await apply_storage_nodes(connection, list(nodes.values()))
        add_node(pool.config_path, table)
        await write_token_versions(connection, pool)
        pool.get_joined_marker(name).unlink(missing_ok=True)
        return changes

    async def invite_node(connection: "PoolClients", pool: "PoolDirectory") -> "Invitation":
        _check_name_is_new(name, [node.name for node in connection.info.storage_nodes])
        table = await build_table(connection, pool)
        invitation = await create_join_token(connection, pool, name, lifetime_s, table)
        add_node(pool.config_path, table)
        return invitation

    if is_joining:
        _print_invitation(change_config(pool_path, invite_node), as_json)
    else:
        print_changes(change_config(pool_path, register_node), as_json)


def _check_name_is_new(name: str, listed_names: list[str]) -> None:
    if name in listed_names:
        raise HearthlineError(
            f"the pool already has a node {name!r}; choose another name, or replace its machine "
            "with `hearthline pool join-token`"
        )


@app.command("remove-storage")
def remove_storage_node(
    pool_path: PoolArgument, name: NameArgument, as_json: JsonOption = False
) -> None:
    """Remove a storage node, which then hands over its blobs."""
    from hearthline.operations.administration import apply_storage_nodes
    from hearthline.operations.join_tokens import revoke_join_token
    from hearthline.pool.config import get_configured_name
    from hearthline.pool.config_editing import remove_node

    async def unregister_node(connection: "PoolClients", pool: "PoolDirectory") -> list["Change"]:
        await revoke_join_token(connection, name)
        others = [
            node for node in connection.info.storage_nodes if get_configured_name(node) != name
        ]
        changes = await apply_storage_nodes(connection, others)
        if not changes or any(node.name == name for node in pool.config.storage):
            remove_node(pool.config_path, "storage", name)
        pool.get_joined_marker(name).unlink(missing_ok=True)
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
        f"Revoked the token of {name}. Restart the node. Another machine needs this pool.toml if "
        "it has the secret, and otherwise a new `hearthline pool join-token`."
    )
    print_result({"name": name, "token_version": version}, text, as_json)


@app.command("add-coordinator")
def add_coordinator(
    pool_path: PoolArgument,
    name: NameArgument,
    url: NodeUrlArgument,
    is_joining: JoinTokenOption = False,
    lifetime_s: LifetimeOption = _DEFAULT_LIFETIME_S,
    as_json: JsonOption = False,
) -> None:
    """Add a coordinator to the pool and to pool.toml.

    It also uses the four ports after the port of URL: three for etcd, and one for validators.
    """
    from hearthline.operations.join_tokens import create_join_token
    from hearthline.pool.config_editing import build_coordinator_config

    node = build_coordinator_config(name, url, is_replicated=True)

    async def invite_node(connection: "PoolClients", pool: "PoolDirectory") -> "Invitation":
        _check_replicated(pool, min_coordinator_count=2)
        _check_name_is_new(name, [item.name for item in pool.config.coordinators])
        return await create_join_token(connection, pool, name, lifetime_s, node)

    if is_joining:
        _print_invitation(change_config(pool_path, invite_node), as_json)
    else:
        _change_coordinator(pool_path, name, node)
        print_result(node, f"Start {name} now: a recovery of the log waits for it.", as_json)


@app.command("remove-coordinator")
def remove_coordinator(
    pool_path: PoolArgument, name: NameArgument, as_json: JsonOption = False
) -> None:
    """Remove a coordinator from the pool and from pool.toml."""
    _change_coordinator(pool_path, name, None)
    text = f"Stop {name} once another coordinator has logged `removed etcd member`."
    print_result({"name": name}, text, as_json)


def _change_coordinator(pool_path: Path, name: str, node: "CoordinatorConfig | None") -> None:
    """Add `node`, or remove the coordinator `name` and its join token if that is None."""
    from hearthline.client.joining import CoordinatorChange
    from hearthline.operations.join_tokens import revoke_join_token, update_coordinators
    from hearthline.pool.config_editing import add_node, read_config_with_node, remove_node

    def edit_file(pool: "PoolDirectory") -> None:
        _check_replicated(pool, min_coordinator_count=2 if node else 3)
        if node is None:
            remove_node(pool.config_path, "coordinators", name)
        else:
            add_node(pool.config_path, node)

    async def change_pool(connection: "PoolClients", pool: "PoolDirectory") -> None:
        names = [item.name for item in pool.config.coordinators]
        _check_replicated(pool, min_coordinator_count=3 if name in names and not node else 2)
        is_storage = any(item.name == name for item in pool.config.storage)
        if node is not None:
            read_config_with_node(pool.config_path, node)  # validates it
        elif name not in names and (is_storage or not pool.get_joined_marker(name).exists()):
            raise HearthlineError(
                f"the pool has no coordinator {name!r}; it has {', '.join(names)}"
            )
        await revoke_join_token(connection, name)
        await update_coordinators(connection, pool, CoordinatorChange(name, node))
        pool.get_joined_marker(name).unlink(missing_ok=True)

    change_config(pool_path, change_pool, edit_file)


def _check_replicated(pool: "PoolDirectory", min_coordinator_count: int) -> None:
    if len(pool.config.coordinators) < min_coordinator_count:
        raise HearthlineError(
            "one coordinator and several keep different logs; to change between them, back up "
            "the pool, edit pool.toml and restore"
        )
