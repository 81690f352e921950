"""Checks a recorded history against the promises P1-P4 and P6, and the rules for disputes."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from functools import partial
from itertools import accumulate, pairwise
from typing import NamedTuple

from hearthline.bench.events import (
    ACKNOWLEDGED,
    UNANSWERED,
    BalanceRead,
    CommitAttempt,
    Event,
    Failure,
    FinalRound,
    HeaderRead,
    Recomputation,
    ResultRead,
    RevealAttempt,
    StatusRead,
    ValidatorOutcome,
    Verification,
)
from hearthline.bench.history import History, shorten_digest
from hearthline.bench.plan import REFERENCE_COUNT
from hearthline.bench.tampering import UNPAID_TAMPERINGS
from hearthline.bench.watcher import compute_position
from hearthline.bench.workers.behavior import UNPAID_LABELS
from hearthline.protocol.parameters import compute_score_quorum
from hearthline.protocol.records import Phase, compute_header_digest

MAX_CLOCK_SKEW_MS = 500  # between machines; reads on one machine are ordered exactly


class Violation(NamedTuple):
    """One broken rule. `rule` is a stable identifier such as "P2/header-changed"."""

    rule: str
    message: str


def check_history(history: History) -> list[Violation]:
    """Return every violation in `history`."""
    violations = [
        *_check_completeness(history),
        *_check_headers(history),
        *_check_balances(history),
        *_check_status_order(history),
    ]
    for round_number, final in history.final_rounds.items():
        for check in _ROUND_CHECKS:
            violations += [
                Violation(rule, f"round {round_number}: {message}")
                for rule, message in check(history, final)
            ]
    return violations


def _check_completeness(history: History) -> Iterator[Violation]:
    """A check whose evidence is missing has not passed."""
    scenario = history.plan.scenario
    for failure in history.select_events(Failure):
        yield Violation("run/failure", failure.message)
    generator_count = sum(len(machine.generators) for machine in history.plan.machines)
    key_count = scenario.workers + REFERENCE_COUNT
    expected_counts: dict[type[Event], int] = {
        CommitAttempt: scenario.workers,
        ResultRead: key_count,
        ValidatorOutcome: scenario.validators,
        Verification: 1,
        Recomputation: generator_count,
    }
    for round_number in range(1, scenario.rounds + 1):
        if round_number not in history.final_rounds:
            yield Violation("run/incomplete", f"round {round_number} did not become final")
            continue
        for kind, expected_count in expected_counts.items():
            if (count := len(history.select_events(kind, round_number))) != expected_count:
                message = f"{count} {kind.__name__} events, expected {expected_count}"
                yield Violation("run/incomplete", f"round {round_number} has {message}")
    if (count := len(history.select_events(BalanceRead))) != key_count:
        yield Violation("run/incomplete", f"{count} balances were read, expected {key_count}")


def _check_acknowledgements(history: History, final: FinalRound) -> Iterator[Violation]:
    """Only valid, timely messages are acknowledged, and every acknowledged one is recorded."""
    round_number, timeline = final.header.round_number, final.header.timeline_ms
    results = {read.worker_index: read for read in history.select_events(ResultRead, round_number)}
    update_indexes: Counter[int | None] = Counter()
    for commit in history.select_events(CommitAttempt, round_number):
        if commit.outcome != ACKNOWLEDGED:
            continue
        subject = f"the acknowledged commit of worker {commit.worker_index}"
        update_indexes[commit.update_index] += 1
        if not commit.is_valid:
            yield Violation("P1/invalid-acknowledged", f"{subject} has an invalid signature")
        if commit.sent_pool_ms > timeline["commit_deadline"]:
            yield Violation("P1/late-acknowledged", f"{subject} was sent after the deadline")
        if update_indexes[commit.update_index] > 1:
            yield Violation("P3/index-reused", f"{subject} repeats index {commit.update_index}")
        if (result := results.get(commit.worker_index)) and result.commitment != commit.commitment:
            yield Violation("P3/acknowledged-lost", f"{subject} is not in the record")
    for reveal in history.select_events(RevealAttempt, round_number):
        if reveal.outcome != ACKNOWLEDGED:
            continue
        subject = f"the acknowledged reveal of worker {reveal.worker_index}"
        if not reveal.is_valid:
            yield Violation("P1/invalid-acknowledged", f"{subject} is invalid")
        if reveal.scheduled_pool_ms > timeline["reveal_deadline"]:
            yield Violation("P1/late-acknowledged", f"{subject} was sent after the deadline")
        if (result := results.get(reveal.worker_index)) and result.digest != reveal.digest:
            yield Violation("P3/acknowledged-lost", f"{subject} is not in the record")


def _check_accepted_updates(history: History, final: FinalRound) -> Iterator[Violation]:
    """An update with weight or reward matches a commitment, and a quorum scored it."""
    number = final.header.round_number
    commits = {event.worker_index: event for event in history.select_events(CommitAttempt, number)}
    reveals = {event.worker_index: event for event in history.select_events(RevealAttempt, number)}
    quorum = compute_score_quorum(final.parameters, final.validator_count)
    for result in history.select_events(ResultRead, number):
        if not (result.weight or result.reward):
            needs_scores = final.header.abandon_reason is None and result.zero_reason != "duplicate"
            if result.digest and result.scorer_count < quorum and needs_scores:
                message = f"no quorum scored the reveal of worker {result.worker_index}"
                yield Violation("P4/reveal-unscored", message)
            continue
        subject = f"the accepted update of worker {result.worker_index}"
        if not result.is_reveal_matching:
            yield Violation("P1/mismatch-accepted", f"{subject} does not open its commitment")
        if result.scorer_count < quorum:
            message = f"{subject} has {result.scorer_count} scorers, expected at least {quorum}"
            yield Violation("P1/no-quorum", message)
        if (commit := commits.get(result.worker_index)) is None:
            continue
        reveal = reveals.get(result.worker_index)
        if reveal is None or {commit.outcome, reveal.outcome} - {ACKNOWLEDGED, UNANSWERED}:
            yield Violation("P1/refused-accepted", f"{subject} was refused or never sent")
        if commit.label in (*UNPAID_LABELS, *UNPAID_TAMPERINGS):
            message = f"worker {result.worker_index} ({commit.behavior}) earned {result.reward}"
            yield Violation("P6/attacker-paid", message)


def _check_totals(history: History, final: FinalRound) -> Iterator[Violation]:
    """A round is whole, and pays no more than its reward."""
    header = final.header
    if (total := header.worker_reward + header.validator_reward) > final.parameters.round_reward:
        message = f"rewards sum to {total}, above round_reward {final.parameters.round_reward}"
        yield Violation("P3/overpaid", message)
    results = history.select_events(ResultRead, header.round_number)
    if len(results) != history.plan.scenario.workers + REFERENCE_COUNT:
        return
    for field, observed in {
        "commit_count": sum(result.commitment is not None for result in results),
        "reveal_count": sum(result.digest is not None for result in results),
        "accepted_count": sum(result.weight > 0 for result in results),
        "worker_reward": sum(result.reward for result in results),
    }.items():
        if observed != getattr(header, field):
            message = f"header.{field} is {getattr(header, field)}, but results give {observed}"
            yield Violation("P4/partial-round", message)


def _check_abandonment(history: History, final: FinalRound) -> Iterator[Violation]:
    """An abandoned round pays nobody, slashes nobody and keeps the model."""
    header, number = final.header, final.header.round_number
    if header.abandon_reason is None:
        return
    previous = history.final_rounds.get(number - 1)
    if (
        header.step
        or (previous and previous.header.model.digest != header.model.digest)
        or any(read.weight or read.reward for read in history.select_events(ResultRead, number))
        or any(
            item.reward or item.slashed for item in history.select_events(ValidatorOutcome, number)
        )
    ):
        yield Violation("P4/abandoned-in-part", "it has a new model, a reward or a slash")


def _check_disputes(history: History, final: FinalRound) -> Iterator[Violation]:
    """Honest validators are never convicted, and each jury costs the coalition a member."""
    for outcome in history.select_events(ValidatorOutcome, final.header.round_number):
        is_honest = outcome.validator_index < history.plan.honest_validator_count
        if is_honest and (outcome.conviction or outcome.slashed):
            message = f"honest validator {outcome.validator_index}: {outcome.conviction}"
            yield Violation("disputes/honest-convicted", message)
    colluder_count = history.plan.scenario.colluder_count
    if final.header.jury_count > colluder_count:
        message = f"{final.header.jury_count} juries for {colluder_count} colluders"
        yield Violation("disputes/too-many-juries", message)


def _check_audits(history: History, final: FinalRound) -> Iterator[Violation]:
    """The model and the measurements can be recomputed."""
    for verification in history.select_events(Verification, final.header.round_number):
        for error in verification.errors:
            yield Violation("P2/not-reproducible", error)
    for recomputation in history.select_events(Recomputation, final.header.round_number):
        for error in recomputation.errors:
            yield Violation("disputes/wrong-measurement", error)


_ROUND_CHECKS = (
    _check_acknowledgements,
    _check_accepted_updates,
    _check_totals,
    _check_abandonment,
    _check_disputes,
    _check_audits,
)


def _check_headers(history: History) -> Iterator[Violation]:
    """Every coordinator serves the same chain of headers and models, at all times."""
    headers = {number: final.header for number, final in history.final_rounds.items()}
    digests = {number: compute_header_digest(header) for number, header in headers.items()}
    for previous, header in pairwise(headers.values()):
        if header.previous_digest != digests[previous.round_number]:
            message = f"round {header.round_number} does not extend round {previous.round_number}"
            yield Violation("P4/broken-chain", message)
    probe_reads = [
        HeaderRead("a probe", final.header.round_number, compute_header_digest(final.header))
        for final in history.select_events(FinalRound)
    ]
    for read in history.select_events(HeaderRead) + probe_reads:
        subject = f"round {read.round_number} read from {read.source}"
        if read.digest is None:
            yield Violation("P4/final-round-missing", f"{subject} is missing after it was final")
        elif not digests.get(read.round_number, read.digest).startswith(read.digest):
            yield Violation("P2/header-changed", f"{subject} has another digest, {read.digest}")
    for status in history.select_events(StatusRead):
        final_number = status.round_number - (status.phase is not Phase.FINAL)
        latest = headers.get(final_number)
        if latest and status.model != shorten_digest(latest.model.digest):
            message = f"{status.coordinator} served model {status.model} after round {final_number}"
            yield Violation("P2/model-changed", message)


def _check_balances(history: History) -> Iterator[Violation]:
    """After every fault, each key's earnings are the sum of the rewards that it was shown."""
    shown: Counter[int] = Counter()
    for result in history.select_events(ResultRead):
        shown[result.worker_index] += result.reward
    for balance in history.select_events(BalanceRead):
        expected = shown[balance.worker_index]
        if balance.earned != expected:
            rule = "P3/reward-lost" if balance.earned < expected else "P3/paid-twice"
            message = f"worker {balance.worker_index} earned {balance.earned}, expected {expected}"
            yield Violation(rule, message)


def _check_status_order(history: History) -> Iterator[Violation]:
    reads = history.select_events(StatusRead)
    violations = set(_find_stale_reads(reads, MAX_CLOCK_SKEW_MS))
    for index in {read.machine_index for read in reads}:
        local_reads = [read for read in reads if read.machine_index == index]
        violations.update(_find_stale_reads(local_reads, 0))
    yield from sorted(violations)


def _get_position(read: StatusRead) -> tuple[int, int]:
    return compute_position(read.round_number, read.phase)


def _find_stale_reads(reads: list[StatusRead], skew_ms: int) -> Iterator[Violation]:
    """Find reads that are behind one that ended over `skew_ms` before they started."""
    ended = sorted(reads, key=lambda read: read.end_ms)
    latest: list[StatusRead] = list(accumulate(ended, partial(max, key=_get_position)))
    for read in reads:
        count = bisect_left(ended, read.start_ms - skew_ms, key=lambda other: other.end_ms)
        if count and _get_position(read) < _get_position(earlier := latest[count - 1]):
            yield Violation(
                "P4/stale-read",
                f"{read.coordinator} served round {read.round_number} ({read.phase}) after "
                f"{earlier.coordinator} served round {earlier.round_number} ({earlier.phase})",
            )
