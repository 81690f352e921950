"""Joins of storage nodes and coordinators, and the changes of the coordinator list."""

import asyncio
import logging
import time
import zlib
from contextlib import suppress
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace
from nacl.public import SealedBox
from nacl.signing import VerifyKey

from hearthline.client import joining
from hearthline.client.joining import CoordinatorChange, JoinFiles, JoinRequest, JoinResponse
from hearthline.client.sessions import is_node_running
from hearthline.client.wire import Accepted
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.formats import RequestIdentity
from hearthline.coordinator.writer import MAX_PROPOSAL_SIZE
from hearthline.pool.config import CoordinatorConfig, PoolConfig, record_shared_hosts
from hearthline.pool.config_editing import write_coordinators
from hearthline.pool.coordinator_list import CoordinatorList
from hearthline.pool.directory import CONFIG_LOCK_FILE
from hearthline.pool.files import lock_file
from hearthline.protocol import entries
from hearthline.protocol.crypto import (
    Signed,
    derive_storage_token,
    is_signature_valid,
    sign_message,
)
from hearthline.protocol.entries import JoinGrant
from hearthline.protocol.errors import ErrorCode, HearthlineError, Refusal, RefusedError
from hearthline.timing import POLL_INTERVAL_S

ENDPOINTS = EndpointTable()

_logger = logging.getLogger(__name__)


async def follow_coordinator_list(coordinator: Coordinator) -> None:
    """Adopt each logged list and save it in pool.toml, until cancelled."""
    pool, saved = coordinator.pool, coordinator.roster.current
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        coordinator.adopt_logged_list()
        if (current := coordinator.roster.current) is not saved:
            saved = current
            try:
                async with lock_file(pool.path / CONFIG_LOCK_FILE):
                    await asyncio.to_thread(write_coordinators, pool.config_path, current)
            except (OSError, HearthlineError) as error:  # a restart learns it from the peers
                _logger.warning("cannot save the coordinators in %s: %s", pool.config_path, error)


async def _append_entry(
    coordinator: Coordinator, entry: entries.MembershipEntry | None, identity: RequestIdentity
) -> None:
    """A request without an `entry` is logged too, so that no repetition of it can have one."""
    outcomes, _ = await coordinator.writer.propose_entries([entry] if entry else [], identity)
    for outcome in outcomes:
        if isinstance(outcome, Refusal):
            raise RefusedError.from_refusal(outcome)


@ENDPOINTS.add_endpoint("GET", joining.COORDINATORS_PATH, CoordinatorList)
async def get_coordinators(coordinator: Coordinator) -> CoordinatorList:
    """Get the current list of coordinators."""
    await coordinator.reader.wait_for_barrier()
    return coordinator.adopt_logged_list()


@ENDPOINTS.add_endpoint("POST", joining.COORDINATORS_PATH, CoordinatorList)
async def change_coordinators(
    coordinator: Coordinator, parameters: RequestIdentity, message: CoordinatorChange
) -> CoordinatorList:
    """Add or remove a coordinator. A repetition changes nothing."""
    current = await get_coordinators(coordinator)
    entry = _plan_coordinators(coordinator, current, message)
    if entry and message.node is None:
        await _check_held_out_copies(coordinator, current, message.name)
    await _append_entry(coordinator, entry, parameters)
    await coordinator.archiver.wait_for_state()
    return await get_coordinators(coordinator)


async def _check_held_out_copies(
    coordinator: Coordinator, current: CoordinatorList, removed_name: str
) -> None:
    """Refuse until a majority of the others, or all that answer, have the removed one's files."""
    store, segments = coordinator.held_out, coordinator.replica.machine.pool.list_all_segments()
    digests = await store.fetch_peer_digests()
    digests[coordinator.name] = store.list_intact_digests(segments)
    removed_digests = digests.pop(removed_name, set())
    min_count = min((len(current.nodes) - 1) // 2 + 1, len(digests))
    for digest in sorted(removed_digests):
        lacking_names = sorted(name for name, items in digests.items() if digest not in items)
        if len(digests) - len(lacking_names) < min_count:
            raise RefusedError(
                ErrorCode.UNAVAILABLE,
                f"held-out file {digest} is still being copied to {', '.join(lacking_names)}; "
                f"keep {removed_name} running, and repeat the command",
            )


def _plan_coordinators(
    coordinator: Coordinator, current: CoordinatorList, change: CoordinatorChange
) -> entries.SetCoordinators | None:
    nodes: tuple[CoordinatorConfig, ...]
    if change.node is None:
        nodes = tuple(node for node in current.nodes if node.name != change.name)
    else:
        nodes = tuple(dict.fromkeys((*current.nodes, change.node)))
    if nodes == current.nodes:
        return None
    try:
        if min(len(nodes), len(current.nodes)) < 2:
            raise ValueError("one coordinator and several keep different logs")
        replace(coordinator.pool.config, coordinators=nodes)  # validates them
    except ValueError as error:
        raise RefusedError(ErrorCode.MALFORMED, str(error)) from error
    return entries.SetCoordinators(current.version + 1, msgspec.json.encode(nodes).decode())


def _plan_storage_nodes(
    coordinator: Coordinator, config: PoolConfig, name: str
) -> entries.SetStorageNodes | None:
    """Return the entry that adds node `name` of `config`, which may lack later nodes."""
    state, table = coordinator.replica.machine.pool, config.get_storage_config(name)
    if any(node.name == name for node in state.storage_nodes):
        return None
    if any(node.url == table.url for node in state.storage_nodes):
        raise RefusedError(ErrorCode.MALFORMED, f"another storage node has the URL {table.url}")
    added_names = {process.name for process in table.list_processes()}
    nodes = [*state.storage_nodes]
    nodes += (
        replace(node, token_version=state.storage_version)  # no earlier node has had it
        for node in config.storage_nodes
        if node.name in added_names
    )
    configured_hosts = {node.name: node.host for node in config.storage_processes}
    hosts = [
        configured_hosts.get(node.name) or node.host or urlsplit(node.url).hostname or ""
        for node in nodes
    ]
    return entries.SetStorageNodes(record_shared_hosts(nodes, hosts), previous=state.storage_nodes)


@ENDPOINTS.add_endpoint("POST", joining.JOIN_GRANTS_PATH, Accepted, max_size=MAX_PROPOSAL_SIZE)
async def set_join_grant(
    coordinator: Coordinator, parameters: RequestIdentity, message: entries.SetJoinGrant
) -> Accepted:
    """Create or revoke a join token. A restore revokes all, so this waits for no archive."""
    await _append_entry(coordinator, message, parameters)
    return Accepted()


@ENDPOINTS.add_endpoint("POST", joining.JOIN_PATH, Signed[JoinResponse])
async def join_node(coordinator: Coordinator, message: Signed[JoinRequest]) -> Signed[JoinResponse]:
    """Redeem a join token for the encrypted configuration and credential of a server."""
    pool, request = coordinator.pool, message.body
    if not is_signature_valid(pool.pool_id, message):
        raise RefusedError(ErrorCode.BAD_SIGNATURE, "the request is not signed for this pool")
    await coordinator.wait_for_storage_nodes()
    grant = _find_grant(coordinator, message)
    try:
        recipient = VerifyKey(bytes.fromhex(request.recipient_key)).to_curve25519_public_key()
    except RuntimeError as error:
        raise RefusedError(ErrorCode.MALFORMED, "recipient_key is no Ed25519 key") from error
    config = msgspec.msgpack.decode(zlib.decompress(grant.config), type=PoolConfig)
    if grant.recipient_key is None:
        await _redeem_grant(coordinator, grant, config, request)
    if request.is_dry_run:
        files = JoinFiles(grant.name, config)
    else:
        current = await get_coordinators(coordinator)
        config = replace(
            config, coordinators=current.nodes, coordinators_version=current.version or None
        )
        files = _build_files(coordinator, _find_grant(coordinator, message), config)
    response = JoinResponse(request, SealedBox(recipient).encrypt(msgspec.msgpack.encode(files)))
    return sign_message(pool.signing_key, pool.pool_id, response)


def _find_grant(coordinator: Coordinator, message: Signed[JoinRequest]) -> JoinGrant:
    membership = coordinator.replica.machine.pool.membership
    grant = membership.find_grant(message.key, message.body.recipient_key)
    if isinstance(grant, Refusal):
        raise RefusedError.from_refusal(grant)
    if time.time() >= grant.expiry_unix_s:
        raise RefusedError(ErrorCode.UNAUTHORIZED, f"the join token of {grant.name} has expired")
    if grant.role != message.body.role:
        text = f"this is the join token of {grant.name}; use it with `hearthline {grant.role}`"
        raise RefusedError(ErrorCode.UNAUTHORIZED, text)
    return grant


async def _redeem_grant(
    coordinator: Coordinator, grant: JoinGrant, config: PoolConfig, request: JoinRequest
) -> None:
    """Bind the token to its recipient, and list the node if it is new, in one entry."""
    name, coordinators = grant.name, {node.name: node for node in config.coordinators}
    url = (coordinators.get(name) or config.get_storage_config(name)).url
    if await is_node_running(coordinator.peers.session, url):
        text = f"a node is already running at {url}, the URL of {name}; stop it first"
        raise RefusedError(ErrorCode.UNAUTHORIZED, text)
    change: entries.SetCoordinators | entries.SetStorageNodes | None
    if grant.role == "coordinator":
        current = await get_coordinators(coordinator)
        change = _plan_coordinators(
            coordinator, current, CoordinatorChange(name, coordinators[name])
        )
    else:
        change = _plan_storage_nodes(coordinator, config, name)
    if request.is_dry_run:
        return
    entry = entries.RedeemJoinGrant(grant.token_key, request.recipient_key, change)
    await _append_entry(coordinator, entry, RequestIdentity())  # the grant applies only once
    _logger.info("%s has joined", name)
    if grant.role == "coordinator":  # a write quorum may need a storage node that is yet to start
        with suppress(RefusedError):
            await coordinator.archiver.wait_for_state()


def _build_files(coordinator: Coordinator, grant: JoinGrant, config: PoolConfig) -> JoinFiles:
    pool, name = coordinator.pool, grant.name
    if grant.role == "coordinator":
        return JoinFiles(name, config, secret=pool.secret)
    nodes = coordinator.replica.machine.pool.storage_nodes
    version = next(node.token_version for node in nodes if node.name == name)
    tokens = {
        process.name: derive_storage_token(pool.secret, process.name, version)
        for process in config.get_storage_config(name).list_processes()
    }
    tables = tuple(
        replace(table, token_version=version) if table.name == name else table
        for table in config.storage
    )
    return JoinFiles(name, replace(config, storage=tables), storage_tokens=tokens)
