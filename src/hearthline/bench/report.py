"""Builds the JSON report from a merged history."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from statistics import fmean

import msgspec

from hearthline.bench.checker import Violation, check_history
from hearthline.bench.delivery_report import summarize_delivery
from hearthline.bench.events import (
    ACKNOWLEDGED,
    CommitAttempt,
    FaultInjected,
    FinalRound,
    LoggedWarning,
    ReadLatency,
    Recomputation,
    ResultRead,
    RevealAttempt,
    StageSeen,
    ValidatorOutcome,
    ValidatorUsage,
    Verification,
)
from hearthline.bench.history import History
from hearthline.bench.load_report import (
    Report,
    compute_percentiles_s,
    summarize_load,
    summarize_machines,
)
from hearthline.bench.reveal_report import summarize_reveals
from hearthline.bench.tampering import TAMPERINGS
from hearthline.bench.workers.behavior import HONEST, UNPAID_LABELS
from hearthline.protocol.records import Phase
from hearthline.protocol.scoring.measurements import LOSS_SCALE

MAX_VIOLATIONS_PER_RULE = 20


def build_report(history: History) -> Report:
    """Check `history` and summarize it."""
    rounds = [_summarize_round(history, final) for final in history.final_rounds.values()]
    seen_numbers = {event.round_number for event in history.select_events(StageSeen)}
    return {
        "format_version": 1,
        "violations": list(_format_violations(check_history(history))),
        "warnings": [warning for summary in rounds for warning in _find_warnings(summary)],
        "rounds": rounds,
        "unfinished_rounds": [
            summarize_load(history, number)
            for number in sorted(seen_numbers - history.final_rounds.keys())
        ],
        "machines": summarize_machines(history),
        "node_warnings": sorted(
            f"{event.time} {event.node}: {event.message}"
            for event in history.select_events(LoggedWarning)
        ),
        "scenario": msgspec.to_builtins(history.plan.scenario),
    }


def _format_violations(violations: Iterable[Violation]) -> Iterator[str]:
    messages = defaultdict(list)
    for rule, message in violations:
        messages[rule].append(f"{rule}: {message}")
    for rule, lines in messages.items():
        yield from lines[:MAX_VIOLATIONS_PER_RULE]
        if len(lines) > MAX_VIOLATIONS_PER_RULE:
            yield f"{rule}: {len(lines) - MAX_VIOLATIONS_PER_RULE} more"


def _find_warnings(summary: Report) -> Iterator[str]:
    """Name what broke no promise, but lost part of the load or of the checks."""
    for field, description in {
        "missed_commit_count": "keys had no commit acknowledged in the commit window",
        "timely_reveal_refused_count": "reveals sent in time were not acknowledged",
        "late_sent_reveal_count": "reveals were lost because their sender or its link was late",
    }.items():
        if summary[field]:
            yield f"round {summary['round_number']}: {summary[field]} {description}"
    if not summary["has_shard_test"]:
        labels = summary["labels"]
        if count := sum(labels[label]["paid_count"] for label in labels.keys() & UNPAID_LABELS):
            yield (
                f"round {summary['round_number']}: the statistical shard test was off, so "
                f"{count} attackers got rewards that only an audit takes back"
            )


def _summarize_round(history: History, final: FinalRound) -> Report:
    header = final.header
    number, deadline_ms = header.round_number, final.published_deadline_ms
    probes = [event for event in history.select_events(FinalRound) if event.header == header]
    elapsed_ms = sorted(probe.elapsed_ms for probe in probes)
    losses = dict(header.step_losses)
    verifications = history.select_events(Verification, number)
    recomputations = history.select_events(Recomputation, number)
    return {
        "round_number": number,
        "deadline_to_final_s": elapsed_ms[-1] / 1000,
        "deadline_to_final_by_probe_s": [elapsed / 1000 for elapsed in elapsed_ms],
        "extension_ms": header.extension_ms,
        "extensions": msgspec.to_builtins(header.extensions),
        "original_deadline_to_final_s": elapsed_ms[-1] / 1000,
        "timeline_ms": {name: time_ms - deadline_ms for name, time_ms in final.timeline_ms.items()},
        "held_out_loss_drop": (losses.get(0, 0) - losses.get(header.step, 0)) / LOSS_SCALE,
        "evaluation_loss": header.evaluation_loss and header.evaluation_loss / LOSS_SCALE,
        "step": header.step,
        "accepted_count": header.accepted_count,
        "paid_count": header.paid_count,
        "deferred_count": header.deferred_count,
        "fallback_reason": header.fallback_reason,
        "jury_count": header.jury_count,
        "commit_count": header.commit_count,
        "has_shard_test": final.has_shard_test,
        "passed_audit_count": header.passed_audit_count,
        "failed_audit_count": header.failed_audit_count,
        **_summarize_submissions(history, final),
        **_summarize_validators(history, number),
        "behaviors": _summarize_behaviors(history, number, _get_behavior_name),
        "labels": _summarize_behaviors(history, number, lambda commit: commit.label),
        **summarize_delivery(history, number),
        "status_reads": _summarize_status_reads(history.select_events(ReadLatency, number)),
        "verify_s": max((event.duration_s for event in verifications), default=None),
        "recomputed_update_count": sum(event.update_count for event in recomputations),
        "max_tolerance_ratio": max(
            (event.max_tolerance_ratio for event in recomputations), default=None
        ),
        "faults": [
            {
                "action": fault.action,
                "node": fault.node,
                "deadline_offset_ms": fault.injected_pool_ms - deadline_ms,
            }
            for fault in history.select_events(FaultInjected, number)
        ],
        **summarize_load(history, number),
    }


def _summarize_submissions(history: History, final: FinalRound) -> Report:
    number, deadlines = final.header.round_number, final.header.deadlines
    commits = {
        commit.worker_index: commit
        for commit in history.select_events(CommitAttempt, number)
        if commit.behavior not in TAMPERINGS
    }
    reveals = [
        reveal
        for reveal in history.select_events(RevealAttempt, number)
        if reveal.worker_index in commits
    ]
    commit_outcomes = Counter(commit.outcome for commit in commits.values())
    sent_times_ms = [commit.sent_pool_ms for commit in commits.values() if commit.commitment]
    last_ms = max(sent_times_ms, default=deadlines.commit_deadline_ms)
    return {
        "commit_outcomes": dict(commit_outcomes),
        "missed_commit_count": len(commits) - commit_outcomes[ACKNOWLEDGED],
        "unused_commit_window_s": (deadlines.commit_deadline_ms - last_ms) / 1000,
        "commit_ack_s": compute_percentiles_s(
            commit.latency_ms for commit in commits.values() if commit.outcome == ACKNOWLEDGED
        ),
        **summarize_reveals(history, final, reveals),
    }


def _summarize_validators(history: History, round_number: int) -> Report:
    plan = history.plan
    faults = history.select_events(FaultInjected, round_number)
    paused_names = {fault.node for fault in faults if fault.action == "pause"}
    groups: dict[str, list[ValidatorOutcome]] = {"honest": [], "paused": [], "colluding": []}
    for outcome in history.select_events(ValidatorOutcome, round_number):
        is_paused = plan.get_validator_name(outcome.validator_index, round_number) in paused_names
        is_colluder = outcome.validator_index >= plan.honest_validator_count
        groups["colluding" if is_colluder else "paused" if is_paused else "honest"].append(outcome)
    convicted = {
        name: sum(outcome.suspension_reason is not None for outcome in group)
        for name, group in groups.items()
    }
    usages = history.select_events(ValidatorUsage, round_number)
    return {
        "max_evaluations_per_validator": max((u.evaluation_count for u in usages), default=None),
        "max_bytes_per_validator": max((usage.byte_count for usage in usages), default=None),
        "max_cpu_s_per_validator": max((usage.cpu_s for usage in usages), default=None),
        "colluder_count": plan.scenario.colluder_count,
        "honest_convicted_count": convicted["honest"] + convicted["paused"],
        "validators": {
            name: {
                "count": len(group),
                "convicted_count": convicted[name],
                "mean_reward": fmean(outcome.reward for outcome in group),
                "mean_slashed": fmean(outcome.slashed for outcome in group),
            }
            for name, group in groups.items()
            if group
        },
    }


def _get_behavior_name(commit: CommitAttempt) -> str:
    """Separate an attacker's honest updates, such as the original that it clones."""
    is_original = commit.label == HONEST and commit.behavior != HONEST
    return f"{commit.behavior}/{HONEST}" if is_original else commit.behavior


def _summarize_behaviors(
    history: History, round_number: int, get_name: Callable[[CommitAttempt], str]
) -> Report:
    """Group the round's results by `get_name` of their commit attempts."""
    names = {
        commit.worker_index: get_name(commit)
        for commit in history.select_events(CommitAttempt, round_number)
    }
    refusals: dict[str, Counter[str]] = defaultdict(Counter)
    attempts: list[CommitAttempt | RevealAttempt] = [
        *history.select_events(CommitAttempt, round_number),
        *history.select_events(RevealAttempt, round_number),
    ]
    for attempt in attempts:
        if attempt.outcome != ACKNOWLEDGED:
            refusals[names[attempt.worker_index]][attempt.outcome] += 1
    groups = defaultdict(list)
    for result in history.select_events(ResultRead, round_number):
        groups[names.get(result.worker_index, "reference")].append(result)
    return {
        name: {
            "count": len(results),
            "paid_count": sum(result.reward > 0 for result in results),
            "weighted_count": sum(result.weight > 0 for result in results),
            "vested_count": sum(result.vested > 0 for result in results),
            "forfeited_count": sum(result.forfeited > 0 for result in results),
            "weight": sum(result.weight for result in results),
            "reward": sum(result.reward for result in results),
            "vested": sum(result.vested for result in results),
            "forfeited": sum(result.forfeited for result in results),
            "zero_reasons": _count_reasons(map(_get_zero_reason, results)),
            "deferral_reasons": _count_reasons(item.deferral_reason for item in results),
            "no_weight_reasons": _count_reasons(item.no_weight_reason for item in results),
            "refusals": dict(refusals[name]),
        }
        for name, results in sorted(groups.items())
    }


def _count_reasons(reasons: Iterable[str | None]) -> dict[str, int]:
    return dict(Counter(filter(None, reasons)))


def _get_zero_reason(result: ResultRead) -> str | None:
    return "no_commit" if result.commitment is None else result.zero_reason


def _summarize_status_reads(latencies: Sequence[ReadLatency]) -> Report:
    """Report each phase's worst pair of probe and coordinator."""
    groups = {phase: [event for event in latencies if event.phase is phase] for phase in Phase}
    return {
        phase.value: {
            "p99_s": max(event.p99_ms for event in group) / 1000,
            "max_s": max(event.max_ms for event in group) / 1000,
            "failure_count": sum(event.failure_count for event in group),
        }
        for phase, group in groups.items()
        if group
    }
