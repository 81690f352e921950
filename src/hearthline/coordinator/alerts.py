"""What is broken in the pool, each with its remedy."""

import asyncio
import time
from collections.abc import Container, Iterator, Sequence
from contextlib import suppress
from typing import Literal
from urllib.parse import urlsplit

import msgspec

from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.heartbeats import ValidatorStates
from hearthline.coordinator.monitoring import describe_failure, get_peer_failures
from hearthline.coordinator.pool_api import read_signed_header
from hearthline.coordinator.storage_probes import is_blob_lost
from hearthline.coordinator.timing import VALIDATOR_LAUNCH_TIMEOUT_S
from hearthline.coordinator.validator_api import fetch_validator_states
from hearthline.protocol.amounts import format_amount
from hearthline.protocol.committees.audits import Audit
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.registry import OpenTask, TaskRegistry
from hearthline.protocol.committees.samples import Sample
from hearthline.protocol.committees.sums import Sum
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.pool_state import EVALUATION_BLOCKER
from hearthline.protocol.records import Phase, RoundHeader, Status
from hearthline.protocol.rounds.slow_links import WORKER_REPORT_LIFETIME_S
from hearthline.protocol.scoring.explanations import describe_absent_workers, describe_fallback
from hearthline.protocol.scoring.rules import list_scoring_warnings
from hearthline.protocol.site_risks import list_site_warnings
from hearthline.timing import LOG_TIMEOUT_S

ENDPOINTS = EndpointTable()

_DELAY_TIMEOUT_COUNT = 5  # a round is delayed this many task timeouts before it is overdue
_MIN_REMAINING_ROUND_COUNT = 10
_MAX_NAMED_KEY_COUNT = 10


class Alert(msgspec.Struct, frozen=True):
    """An `error` stops rounds or removes redundancy, a `warning` can wait, and `info` passes."""

    severity: Literal["error", "warning", "info"]
    message: str


@ENDPOINTS.add_endpoint("GET", "/v1/alerts", list[Alert], needs_verified_replica=False)
async def list_alerts(coordinator: Coordinator) -> msgspec.Raw:
    """List what is broken, with remedies. A coordinator answers this without a quorum too."""

    async def encode_alerts() -> msgspec.Raw:
        machine = coordinator.replica.machine
        states, is_model_lost = await asyncio.gather(
            fetch_validator_states(coordinator),
            is_blob_lost(coordinator, machine.get_status().model),
        )
        errors = sorted(get_peer_failures(coordinator).values())
        if failure := describe_failure(coordinator):
            errors.append(f"The coordinator that answers is unavailable: {failure}.")
        if failure := coordinator.archiver.failure:
            errors.append(f"Rounds and commands wait for the log archive: {failure}.")
        elif failure := coordinator.archiver.checkpoint_failure:
            errors.append(f"The log archive grows, because no checkpoint reaches it: {failure}.")
        needed_digests = (
            item.held_out_digest for item in machine.pool.data if not item.is_withdrawn
        )
        errors += (
            f"{coordinator.name} lacks held-out file {digest}, and neither a peer nor the archive "
            "has sent it. Rounds cannot be scored without it: copy it into held-out/."
            for digest in coordinator.held_out.lost_digests.intersection(needed_digests)
        )
        if is_model_lost:
            errors.append(
                "No running storage node has the latest model, so workers cannot start. "
                "Restart the others, or run `hearthline pool rebuild`."
            )
        status = machine.get_status()
        disconnected_keys = _list_disconnected_validators(machine, states)
        errors += list_errors(machine, status, states.starting, disconnected_keys)
        alerts = [Alert("error", text) for text in errors]
        warnings = list(list_warnings(machine, status, disconnected_keys))
        warnings += _list_site_warnings(coordinator, states)
        alerts += [Alert("warning", text) for text in warnings]
        if header := await _read_last_header(coordinator):
            texts = (describe_fallback(header), describe_absent_workers(header, status))
            alerts += [Alert("warning", text) for text in texts if text]
        if keys := sorted(states.starting):
            text = _describe_validators(keys, len(machine.pool.stakes), "are starting")
            alerts.append(Alert("info", f"{text} They serve once their self-test has passed."))
        return msgspec.Raw(msgspec.json.encode(alerts))

    # Readers share one probe of the peers per second.
    return await coordinator.response_cache.get_value(
        ("alerts", int(time.monotonic())), encode_alerts
    )


def _list_site_warnings(coordinator: Coordinator, states: ValidatorStates) -> Iterator[str]:
    machine = coordinator.replica.machine
    nodes = machine.pool.storage_nodes
    url_sites = {urlsplit(node.url).hostname: node.site or "" for node in nodes}
    return list_site_warnings(
        machine.parameters,
        [
            node.site or url_sites.get(urlsplit(node.url).hostname, "")
            for node in coordinator.pool.config.coordinators
        ],
        list({node.host or node.name: node.site or "" for node in nodes}.values()),
        [states.sites.get(key, "") for key in machine.pool.get_active_validators()],
    )


async def _read_last_header(coordinator: Coordinator) -> RoundHeader | None:
    if not coordinator.replica.has_unconfirmed_round:
        with suppress(RefusedError, TimeoutError):  # other alerts report a failed database
            async with asyncio.timeout(LOG_TIMEOUT_S):
                number = coordinator.replica.machine.pool.final_round_number
                return (await read_signed_header(coordinator, number))[0]
    return None


def _list_disconnected_validators(
    machine: StateMachine, states: ValidatorStates
) -> list[PublicKey]:
    """A ready validator opens its streams with its first round, and sends heartbeats until then."""
    if machine.pool.awaits_validators and machine.time_ms < 1000 * VALIDATOR_LAUNCH_TIMEOUT_S:
        return []
    running_keys = states.running
    return [key for key in _list_validators(machine) if key not in running_keys]


def _list_validators(machine: StateMachine) -> Sequence[PublicKey]:
    opening = machine.get_opening()
    return opening.validators if opening else machine.pool.get_active_validators()


def _lacks_auditors(machine: StateMachine, disconnected_keys: Sequence[PublicKey]) -> bool:
    """A connected majority of the validators can end every audit."""
    return bool(disconnected_keys) and 2 * len(disconnected_keys) >= len(_list_validators(machine))


def _describe_validators(keys: Sequence[PublicKey], total_count: int, predicate: str) -> str:
    prefixes = ", ".join(key[:8] for key in keys[:_MAX_NAMED_KEY_COUNT])
    return f"{len(keys)} of {total_count} validators {predicate}, including {prefixes}."


def list_errors(
    machine: StateMachine,
    status: Status,
    starting_keys: Container[PublicKey] = (),
    disconnected_keys: Sequence[PublicKey] = (),
) -> Iterator[str]:
    """Yield what stops rounds or removes redundancy, apart from unreachable coordinators."""
    if text := ", ".join(status.down_storage_nodes):
        yield f"Storage down: {text}. Restart them, or run `hearthline pool remove-storage`."
    links, now_ms = machine.pool.slow_links, machine.time_ms
    disk_names = {entry.node for entry in links.list_reports(now_ms) if entry.has_slow_disk}
    slow_names = set(status.slow_storage_nodes) - set(status.reported_storage_nodes)
    for cause, names in (
        ("link is far below storage_bytes_per_s", slow_names - disk_names),
        ("disk is far slower than the others", slow_names & disk_names),
    ):
        if names:
            yield (
                f"Storage slow: {', '.join(sorted(names))}. The {cause}, so the pool avoids "
                "these nodes. Repair it, or run `hearthline pool remove-storage`."
            )
    if text := ", ".join(status.congested_storage_nodes):
        yield (
            f"Storage congested: {text}. Most hosts receive far less than storage_bytes_per_s, so "
            "rounds wait for their uploads. Repair the links, or filter what fills them."
        )
    for first, second in links.list_cuts(machine.pool.storage_nodes, now_ms):
        yield (
            f"Storage cut: {first} and {second} reach each other only through the coordinators, "
            "which relay their reads. Repair the route."
        )
    # Validators may only be waiting for their inputs.
    has_cut = any(entry.cut_peers for entry in links.list_reports(now_ms))
    has_slow_inputs = slow_names or status.congested_storage_nodes or has_cut
    has_inputs = bool(status.reveal_count) and not has_slow_inputs
    sentences = _describe_delay(machine, status, starting_keys, disconnected_keys, has_inputs)
    if text := " ".join(sentences):
        yield text
    if (
        status.phase is Phase.FINAL
        and status.waiting_for not in (None, EVALUATION_BLOCKER)
        and not (status.is_paused or status.stop_reason or machine.pool.awaits_validators)
    ):
        yield f"No round can open. The pool is waiting for {status.waiting_for}."


def _describe_delay(
    machine: StateMachine,
    status: Status,
    starting_keys: Container[PublicKey],
    disconnected_keys: Sequence[PublicKey],
    has_inputs: bool,
) -> Iterator[str]:
    """Yield the sentences of one alert: the absent validators, and all that waits for them."""
    count, silent_keys = len(_list_validators(machine)), []
    margin_ms = _DELAY_TIMEOUT_COUNT * machine.parameters.task_timeout_ms
    if machine.committees and (machine.overdue_ms or 0) > -margin_ms:
        state = "overdue" if status.is_overdue else "delayed"
        yield f"Round {status.round_number} is {state}. It is waiting for {status.waiting_for}."
        awaited_keys = _list_awaited_validators(machine.committees.registry, status)
        silent_keys = [key for key in awaited_keys if has_inputs and key not in starting_keys]
    if disconnected_keys:
        yield _describe_validators(disconnected_keys, count, "are not connected")
    if silent_keys:
        yield _describe_validators(silent_keys, count, "have not answered")
    if disconnected_keys or silent_keys:
        yield "Have them restarted."
    if _lacks_auditors(machine, disconnected_keys):
        amounts = {"pending": status.pending_amount, "deferred": status.deferred_amount}
        for name in filter(amounts.get, amounts):
            amount = format_amount(amounts[name], machine.parameters.reward_unit)
            yield f"The audits of {amount} in {name} pay are waiting for validators."
    if status.is_overdue:
        yield "Remove the cause, or end the round unpaid with `hearthline pool abandon-round`."


def _list_awaited_validators(registry: TaskRegistry, status: Status) -> list[PublicKey]:
    """Return who has not answered at all or, after the seal, has owed an answer for the delay.

    Auditors stay secret, because an audit can outlast the round. So do recent assignees, which
    colluders could otherwise flood before they answer.
    """

    def has_inputs(task: OpenTask) -> bool:
        if isinstance(task, Sum):
            return bool(task.terms)
        return status.gradient is not None or not isinstance(task, Leaf)

    tasks = registry.open_tasks.values() if status.phase in (Phase.SCORE, Phase.MERGE) else ()
    before_ms = registry.clock_ms - _DELAY_TIMEOUT_COUNT * registry.parameters.task_timeout_ms
    awaited = {
        index
        for task in filter(has_inputs, tasks)
        for index in task.awaited
        if task.assigned_ms[index] <= before_ms and not isinstance(task, Audit | Sample)
    }
    return [
        key
        for index, key in enumerate(registry.keys)
        if index in awaited or registry.statistics[index].last_answer_ms is None
    ]


def list_warnings(
    machine: StateMachine, status: Status, disconnected_keys: Sequence[PublicKey] = ()
) -> Iterator[str]:
    """Yield what can wait. If `disconnected_keys` stall the audits, their error names that pay."""
    may_reuse = machine.parameters.reuse_held_out
    if status.stop_reason:
        yield f"Training has stopped: {status.stop_reason}."
    elif status.remaining_round_count < _MIN_REMAINING_ROUND_COUNT and not may_reuse:
        yield f"Data for {status.remaining_round_count} rounds is left: `hearthline pool add-data`."
    if opening := machine.get_opening():
        yield from (f"Scoring: {text}." for text in list_scoring_warnings(machine.spec, opening))
    if text := ", ".join(status.reported_storage_nodes):
        yield (
            f"Storage slow for workers: {text}. In the last {WORKER_REPORT_LIFETIME_S} s, workers "
            "reported far faster responses from other nodes. Anybody can send such reports, so "
            "test the route from outside before you repair it."
        )
    if status.audit_warning and not _lacks_auditors(machine, disconnected_keys):
        yield f"Pay is waiting: {status.audit_warning}."
