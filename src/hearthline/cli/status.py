"""`hearthline status`: the latest round, and the cause of any delay."""

from typing import TYPE_CHECKING, NamedTuple

from hearthline.cli.connections import query_pool
from hearthline.cli.options import JsonOption, TimeoutOption, UrlArgument
from hearthline.cli.output import print_fields, print_json, print_note
from hearthline.protocol.amounts import format_amount
from hearthline.timing import REQUEST_TIMEOUT_S

if TYPE_CHECKING:
    from hearthline.client.coordinator import CoordinatorClient
    from hearthline.client.wire import Evaluation
    from hearthline.protocol.genesis import Job
    from hearthline.protocol.parameters import Parameters
    from hearthline.protocol.records import Extension, PoolInfo, RoundHeader, RoundOpening, Status

_EVALUATION_ROUND_COUNT = 10


def describe_round(status: "Status") -> str:
    """Return one line with the round's phase, its deadline and its submission counts."""
    if status.round_number == 0:
        return "no round has opened"
    if status.phase == "final":
        return f"round {status.round_number} is final"
    window = "commit" if status.phase == "commit" else "reveal"
    deadline_ms = status.commit_deadline_ms if window == "commit" else status.reveal_deadline_ms
    remaining_s = (deadline_ms - status.now_ms) / 1000
    timing = (
        f"{abs(remaining_s):.0f} s {'to' if remaining_s >= 0 else 'past'} the {window} deadline"
    )
    counts = f"{status.commit_count:,} commits, {status.reveal_count:,} reveals"
    return f"round {status.round_number}, {status.phase} phase, {timing}; {counts}"


def describe_progress(status: "Status") -> str:
    """Return `describe_round`, and what the round is waiting for."""
    delay = f"; waiting for {status.waiting_for}" if status.waiting_for else ""
    return describe_round(status) + delay


def _describe_remedy(status: "Status") -> str:
    return (
        "the operator can recompute a lost model or velocity with `hearthline pool rebuild POOL`, "
        f"or end the round unpaid with `hearthline pool abandon-round POOL {status.round_number}`"
    )


def _describe_extension(extension: "Extension") -> str:
    return f"{extension.phase} window +{extension.duration_ms / 1000:.1f} s ({extension.cause})"


def _describe_fallback(opening: "RoundOpening | None", status: "Status") -> str | None:
    from hearthline.protocol.scoring.explanations import explain_fallback

    reason = opening.fallback_reason if opening and status.phase != "final" else None
    if not (reason or status.fallback_round_count):
        return None
    text = f"{max(1, status.fallback_round_count)} more round(s) merge only replayed updates."
    return f"{text} {explain_fallback(reason)}" if reason else text


def _describe_header(header: "RoundHeader") -> str:
    from hearthline.protocol.records import count_paid_updates
    from hearthline.protocol.scoring.measurements import LOSS_SCALE

    if header.abandon_reason is not None:
        return f"round {header.round_number} was abandoned ({header.abandon_reason})"
    text = (
        f"round {header.round_number} paid {count_paid_updates(header):,} of "
        f"{header.commit_count:,} updates, "
        + (f"deferred {header.deferred_count:,}, " if header.deferred_count else "")
        + f"and merged {header.accepted_count:,}"
    )
    if losses := dict(header.step_losses):
        change = (losses[header.step] - losses[0]) / LOSS_SCALE
        text += f"; they changed the loss on its held-out batch by {change:+.4f}"
    return text


def describe_evaluation(evaluation: "Evaluation", headers: "list[RoundHeader]") -> str:
    """Return the loss of the latest model on the fixed evaluation set, and an earlier one."""
    from hearthline.protocol.scoring.measurements import LOSS_SCALE

    earlier = [
        f"{header.evaluation_loss / LOSS_SCALE:.4f} before round {header.round_number}"
        for header in headers
        if header.evaluation_loss is not None
    ]
    if evaluation.loss is None:
        return "; it was ".join(["not yet measured for the latest model", *earlier[-1:]])
    model = f"after round {evaluation.round_number}" if evaluation.round_number else "untrained"
    latest = f"{evaluation.loss / LOSS_SCALE:.4f} for the latest model ({model})"
    return "; it was ".join([latest, *earlier[:1]])


def _describe_job(job: "Job", status: "Status") -> str:
    text = f"{job.number}, rank {job.model.rank}"
    if status.next_job_number > job.number:
        text += f"; job {status.next_job_number} starts with the next round"
    return text


def _describe_job_loss(state: "_State") -> str:
    """Each job has its own evaluation set, so only its own rounds are comparable."""
    from msgspec.structs import replace

    evaluation, status = state.evaluation, state.status
    headers = [header for header in state.headers if header.job_number == status.job_number]
    if (
        evaluation.model_digest != status.model.digest
        and status.next_job_number > status.job_number
    ):
        evaluation = replace(evaluation, loss=None)
    if evaluation.model_digest == state.job.initial_model.digest and not headers:
        evaluation = replace(evaluation, round_number=0)
    return describe_evaluation(evaluation, headers)


def _describe_spending(status: "Status", parameters: "Parameters") -> str:
    spent, budget = (
        format_amount(status.spent_amount, parameters.reward_unit),
        parameters.total_budget,
    )
    limit = f"of {budget:,}" if budget else "(no total_budget)"
    return f"{spent} {limit}; {status.pending_amount:,} of it awaits audits"


def _describe_deferred_pay(status: "Status", header: "RoundHeader | None", unit: str) -> str | None:
    released_amount = header.released_amount if header else 0
    if not (status.deferred_amount or released_amount):
        return None
    return (
        f"{format_amount(status.deferred_amount, unit)} is paid if its audits pass; "
        f"the last round released {released_amount:,}"
    )


def _describe_training(opening: "RoundOpening") -> str:
    procedure, percent = opening.procedure, opening.schedule.last_half_percent
    text = (
        f"{procedure.mode}, {procedure.shard_sequence_count:,} sequences per shard at "
        f"learning rate {procedure.learning_rate:.3g}"
    )
    if percent is not None:
        text += f"; the last half of the workers adds about {percent:.0f}% to the learning speed"
    return text


class _State(NamedTuple):
    pool: "PoolInfo"
    status: "Status"
    headers: "list[RoundHeader]"  # of the latest final rounds
    opening: "RoundOpening | None"  # of the latest round, unless that has protocol version 1
    health: dict[str, str]
    storage_health: dict[str, str]  # as seen from this machine, by node name
    parameters: "Parameters"
    warnings: list[str]
    evaluation: "Evaluation"
    notes: list[str]
    job: "Job"  # of `status`


async def _check_shards(client: "CoordinatorClient", header: "RoundHeader") -> list[str]:
    """Return a warning if a sample of the workers of a final round has partial shards."""
    from hearthline.protocol.records import UpdateResult

    if header.protocol_version == 1:
        return []
    number = header.round_number
    size = (await client.get_worker_opening(number)).procedure.shard_sequence_count
    results = await client.send_request(
        f"/v1/rounds/{number}/updates?limit=100", list[UpdateResult]
    )
    counts = sorted(count for item in results if (count := item.commit.body.sequence_count) < size)
    if not counts:
        return []
    return [
        f"in round {number}, {len(counts)} of {len(results)} sampled shards were cut short, "
        f"typically at {counts[len(counts) // 2]:,} of {size:,} sequences; raise commit_window_ms "
        "or lower training.shard_sequence_count"
    ]


async def _fetch_state(client: "CoordinatorClient") -> _State:
    from hearthline.client.sessions import create_session
    from hearthline.local.health import check_health
    from hearthline.protocol.site_risks import SITE_WARNING_PREFIX

    pool = await client.get_pool()
    async with create_session() as session:
        storage_urls = [node.url for node in pool.storage_nodes]
        health = await check_health(session, [*pool.coordinator_urls, *storage_urls])
    status = await client.get_status()
    first_round_number = max(1, status.round_number - _EVALUATION_ROUND_COUNT)
    headers = await client.get_headers(first_round_number, _EVALUATION_ROUND_COUNT + 1)
    opening = await client.get_worker_opening(status.round_number) if status.round_number else None
    alerts = await client.send_request("/v1/alerts", list[dict[str, str]])
    errors = [
        alert["message"]
        for alert in alerts
        if alert["severity"] == "error" or alert["message"].startswith(SITE_WARNING_PREFIX)
    ]
    return _State(
        pool,
        status,
        headers,
        opening if opening and opening.protocol_version > 1 else None,
        {url: health[url] for url in pool.coordinator_urls},
        {node.name: health[node.url] for node in pool.storage_nodes},
        await client.get_parameters(),
        errors + (await _check_shards(client, headers[-1]) if headers else []),
        await client.get_evaluation(),
        [alert["message"] for alert in alerts if alert["severity"] == "info"],
        await client.get_named_job(status, pool.first_job),
    )


def show_status(
    url: UrlArgument, timeout_s: TimeoutOption = REQUEST_TIMEOUT_S, as_json: JsonOption = False
) -> None:
    """Show the latest round and why it is delayed."""
    from hearthline.local.health import HEALTHY
    from hearthline.protocol.scoring.explanations import describe_absent_workers, describe_fallback
    from hearthline.protocol.scoring.rules import list_scoring_warnings

    state = query_pool(url, timeout_s, _fetch_state)
    pool, status, headers, opening, health, storage_health, parameters, warnings, *_ = state
    header = headers[-1] if headers else None
    job, opening = (
        state.job,
        opening if opening and opening.job_number == status.job_number else None,
    )
    warnings += list_scoring_warnings(job.model, opening) if opening else []
    texts = (describe_fallback(header), describe_absent_workers(header, status)) if header else ()
    warnings += filter(None, [status.audit_warning, *texts])
    if as_json:
        print_json(
            {
                "pool_id": pool.pool_id,
                "job": {"number": job.number, "model": job.model.name, "rank": job.model.rank},
                "status": status,
                "last_final": header,
                "evaluation": state.evaluation,
                "coordinators": health,
                "storage": storage_health,
                "total_budget": parameters.total_budget,
                "reward_unit": parameters.reward_unit,
                "last_half_percent": opening and opening.schedule.last_half_percent,
                "warnings": warnings,
                "notes": state.notes,
            }
        )
        return
    node_count, down_nodes = len(pool.storage_nodes), status.down_storage_nodes
    print_fields(
        {
            "Pool": pool.pool_id,
            "Job": _describe_job(job, status),
            "Model": job.model.name,
            "State": describe_round(status),
            "Waiting for": status.waiting_for,
            "Overdue": _describe_remedy(status) if status.is_overdue else None,
            "Extension": "; ".join(map(_describe_extension, status.extensions)) or None,
            "Paused": status.is_paused or None,
            "Training stopped": status.stop_reason,
            "Training": opening and _describe_training(opening),
            "Fallback": _describe_fallback(opening, status),
            "Last final": header and _describe_header(header),
            "Evaluation loss": _describe_job_loss(state),
            "Spent": _describe_spending(status, parameters) if pool.replay_test else None,
            "Deferred": _describe_deferred_pay(status, header, parameters.reward_unit),
            "Lost in restores": ", ".join(f"rounds {a}-{b}" for a, b in status.lost_rounds) or None,
            "Held-out data": f"{status.remaining_round_count:,} rounds left"
            + (", and then reused" if parameters.reuse_held_out else ""),
            "Storage nodes": f"{node_count - len(down_nodes)} of {node_count} up",
            "Storage down": ", ".join(down_nodes) or None,
            "Storage slow": ", ".join(status.slow_storage_nodes) or None,
            "Storage congested": ", ".join(status.congested_storage_nodes) or None,
            **{f"Storage {name}": text for name, text in storage_health.items() if text != HEALTHY},
            **{
                f"Coordinator {index}": f"{node_url} {text}"
                for index, (node_url, text) in enumerate(health.items())
            },
        }
    )
    for warning in warnings:
        print_note(f"warning: {warning}")
    for note in state.notes:
        print_note(note)
