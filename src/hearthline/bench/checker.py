"""Checks what clients sent and received against P1-P6 and the rules for disputes.

The invariants of a round's record are not restated here: `verify` checks them during the run.
"""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import partial
from itertools import accumulate
from typing import NamedTuple

from hearthline.bench.events import (
    ACKNOWLEDGED,
    UNANSWERED,
    BalanceRead,
    CommitAttempt,
    Event,
    Failure,
    FaultInjected,
    FinalRound,
    HeaderRead,
    Recomputation,
    ResultRead,
    RevealAttempt,
    StatusRead,
    ValidatorOutcome,
    ValidatorUsage,
    Verification,
)
from hearthline.bench.history import History, shorten_digest
from hearthline.bench.honest_checks import check_honest_keys
from hearthline.bench.plan import REFERENCE_COUNT
from hearthline.bench.standings import compute_sample_size, find_vetted_indexes
from hearthline.bench.tampering import TAMPERINGS
from hearthline.bench.timing import MAX_CLOCK_SKEW_MS
from hearthline.bench.watcher import compute_position
from hearthline.bench.workers.behavior import HONEST, NOISE, UNPAID_LABELS
from hearthline.protocol.records import Phase, compute_header_digest

_SEAT_IMBALANCE_FACTOR = 1.25  # of `evaluation_budget`, which assumes equally many seats
_MAX_SCORING_FACTOR = 2  # of `evaluation_budget`, with confirmations, disputes and backups
_BURIED_POISON_DIVISOR = 20  # a small slice of tokens can hide the weaker variant of one update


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
        *_check_vesting(history),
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
    key_count = scenario.workers + REFERENCE_COUNT
    expected_counts: dict[type[Event], int] = {
        CommitAttempt: scenario.workers,
        ResultRead: key_count,
        ValidatorOutcome: scenario.validators,
        Verification: 1,
        Recomputation: 1,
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
    round_number, deadlines = final.header.round_number, final.header.deadlines
    results = {read.worker_index: read for read in history.select_events(ResultRead, round_number)}
    update_indexes: Counter[int | None] = Counter()
    for commit in history.select_events(CommitAttempt, round_number):
        if commit.outcome != ACKNOWLEDGED:
            continue
        description = f"the acknowledged commit of worker {commit.worker_index}"
        update_indexes[commit.update_index] += 1
        if not commit.is_valid:
            yield Violation("P1/invalid-acknowledged", f"{description} has an invalid signature")
        if commit.sent_pool_ms > deadlines.commit_deadline_ms:
            yield Violation("P1/late-acknowledged", f"{description} was sent after the deadline")
        if update_indexes[commit.update_index] > 1:
            yield Violation("P3/index-reused", f"{description} repeats index {commit.update_index}")
        if (result := results.get(commit.worker_index)) and result.commitment != commit.commitment:
            yield Violation("P3/acknowledged-lost", f"{description} is not in the record")
    for reveal in history.select_events(RevealAttempt, round_number):
        if reveal.outcome != ACKNOWLEDGED:
            continue
        description = f"the acknowledged reveal of worker {reveal.worker_index}"
        if not reveal.is_valid:
            yield Violation("P1/invalid-acknowledged", f"{description} is invalid")
        is_late = reveal.is_late and not _is_within_extension(history, reveal)
        # The last reveal can close the window, and its key's estimate of the time can be ahead.
        is_closed_early = reveal.scheduled_pool_ms + reveal.lead_ms > deadlines.reveal_deadline_ms
        sent_ms = reveal.sent_pool_ms if is_closed_early else None
        if is_late or (sent_ms or reveal.scheduled_pool_ms) > deadlines.reveal_deadline_ms:
            yield Violation("P1/late-acknowledged", f"{description} was sent after the deadline")
        if (result := results.get(reveal.worker_index)) and result.digest != reveal.digest:
            yield Violation("P3/acknowledged-lost", f"{description} is not in the record")


def _is_within_extension(history: History, reveal: RevealAttempt | None) -> bool:
    """Return whether `reveal` was sent after a deadline that an outage then moved past it."""
    if reveal is None or reveal.late_pool_ms is None:
        return False
    if not any(
        0 <= reveal.round_number - fault.round_number <= 1
        and fault.node.startswith(("coordinator", "storage"))
        for fault in history.select_events(FaultInjected)
    ):
        return False
    final = history.final_rounds.get(reveal.round_number)
    return final is not None and reveal.late_pool_ms <= final.header.deadlines.reveal_deadline_ms


def _check_accepted_updates(history: History, final: FinalRound) -> Iterator[Violation]:
    """An update with weight or reward was not refused, and is not one that must earn zero."""
    number = final.header.round_number
    commits = {event.worker_index: event for event in history.select_events(CommitAttempt, number)}
    reveals = {event.worker_index: event for event in history.select_events(RevealAttempt, number)}
    is_replayed = history.plan.scenario.build_parameters().training.mode == "replayed"
    vetted_indexes = find_vetted_indexes(history, number)
    for result in history.select_events(ResultRead, number):
        commit, reveal = commits.get(result.worker_index), reveals.get(result.worker_index)
        if commit is None or not (result.weight or result.reward):
            continue
        if reveal is None or {commit.outcome, reveal.outcome} - {ACKNOWLEDGED, UNANSWERED}:
            description = f"the accepted update of worker {result.worker_index}"
            yield Violation("P1/refused-accepted", f"{description} was refused or never sent")
        # The record's standing and screening count only for a key that the history shows as vetted.
        must_fail = final.has_shard_test or is_replayed
        if result.worker_index in vetted_indexes:
            is_tested = final.has_shard_test and result.is_screened
            must_fail = is_tested or (must_fail and not result.is_vetted)
        unpaid_labels = {NOISE, *TAMPERINGS, *(UNPAID_LABELS if must_fail else ())}
        if commit.label in unpaid_labels and not _is_within_extension(history, reveal):
            message = f"worker {result.worker_index} ({commit.behavior}) earned {result.reward}"
            yield Violation("P6/attacker-paid", message)


def _check_buried_poison(history: History, final: FinalRound) -> Iterator[Violation]:
    """Screening stops nearly all buried poison, also the variant whose label allows some pay."""
    number = final.header.round_number
    commits = history.select_events(CommitAttempt, number)
    indexes = {commit.worker_index for commit in commits if commit.behavior == "buried-poison"}
    results = history.select_events(ResultRead, number)
    paid_count = sum(result.reward > 0 for result in results if result.worker_index in indexes)
    if paid_count > max(1, len(indexes) // _BURIED_POISON_DIVISOR):
        message = f"{paid_count} of {len(indexes)} buried-poison updates earned a reward"
        yield Violation("P6/attacker-paid", message)


def _check_totals(history: History, final: FinalRound) -> Iterator[Violation]:
    """The statements that the keys read add up to the header."""
    header = final.header
    results = history.select_events(ResultRead, header.round_number)
    if len(results) != history.plan.scenario.workers + REFERENCE_COUNT:
        return
    for field, observed in {
        "reveal_count": sum(result.digest is not None for result in results),
        "accepted_count": sum(result.weight > 0 for result in results),
        "paid_count": sum(result.reward > 0 for result in results),
        "released_amount": sum(result.released for result in results),
        "worker_reward": sum(result.reward for result in results),
        "vested_amount": sum(result.vested for result in results),
        "forfeited_amount": sum(result.forfeited for result in results),
    }.items():
        if observed != getattr(header, field):
            message = f"header.{field} is {getattr(header, field)}, but results give {observed}"
            yield Violation("P4/partial-round", message)


def _check_disputes(history: History, final: FinalRound) -> Iterator[Violation]:
    """Honest validators are never convicted, and each jury costs a colluder its pay or stake."""
    outcomes = history.select_events(ValidatorOutcome, final.header.round_number)
    for outcome in outcomes:
        is_honest = outcome.validator_index < history.plan.honest_validator_count
        if is_honest and (outcome.suspension_reason or outcome.slashed):
            message = f"honest validator {outcome.validator_index}: {outcome.suspension_reason}"
            yield Violation("disputes/honest-convicted", message)
    colluder_count = history.plan.scenario.colluder_count
    if final.header.jury_count > colluder_count + sum(bool(item.slashed) for item in outcomes):
        message = f"{final.header.jury_count} juries for {colluder_count} colluders"
        yield Violation("disputes/too-many-juries", message)


def _check_evaluations(history: History, final: FinalRound) -> Iterator[Violation]:
    """Each honest validator's counters stay within limits that do not depend on the workers."""
    scenario, number = history.plan.scenario, final.header.round_number
    parameters = scenario.build_parameters()
    has_faults = scenario.colluding or scenario.paused or history.select_events(FaultInjected)
    repeated_share = 1 if has_faults else scenario.attackers
    factor = min(_MAX_SCORING_FACTOR, _SEAT_IMBALANCE_FACTOR + repeated_share)
    loss_vote_count = len(parameters.step_candidates) + 2  # with step 0 and the evaluation set
    scoring_limit = factor * parameters.scoring.evaluation_budget + loss_vote_count
    # The round's own shards get the larger of the sample and a second budget, and a third replaces
    # absent auditors. A replay of the last round may continue.
    key_count, auditor_count = compute_sample_size(scenario)
    key_count = min(key_count, len(find_vetted_indexes(history, number)))
    sample_share = -(-key_count * auditor_count // scenario.validators)
    budget = parameters.replays_per_validator
    replay_count = 2 * budget + max(budget, sample_share) + 1
    replay_limit = replay_count * final.evaluations_per_replay
    for usage in history.select_events(ValidatorUsage, number):
        if (count := usage.replay_evaluation_count) is None:
            continue
        counts = {"replays": (count, replay_limit)}
        if parameters.scoring.mode == "bounded":
            counts["scoring"] = (usage.evaluation_count - count, scoring_limit)
        for purpose, (count, limit) in counts.items():
            if count > limit:
                yield Violation(
                    "P5/evaluations-exceeded",
                    f"validator {usage.validator_index} used {count:.1f} evaluations for "
                    f"{purpose}, expected at most {limit:.1f}",
                )


def _check_recomputations(history: History, final: FinalRound) -> Iterator[Violation]:
    """The record verifies, and its model and measurements can be recomputed."""
    for verification in history.select_events(Verification, final.header.round_number):
        for error in verification.errors:
            yield Violation("P2/not-reproducible", error)
    for recomputation in history.select_events(Recomputation, final.header.round_number):
        for error in recomputation.errors:
            yield Violation("disputes/wrong-measurement", error)


_ROUND_CHECKS = (
    _check_acknowledgements,
    _check_accepted_updates,
    _check_buried_poison,
    check_honest_keys,
    _check_totals,
    _check_disputes,
    _check_evaluations,
    _check_recomputations,
)


def _check_headers(history: History) -> Iterator[Violation]:
    """Every coordinator serves the same headers and models, at all times."""
    headers = {number: final.header for number, final in history.final_rounds.items()}
    digests = {number: compute_header_digest(header) for number, header in headers.items()}
    probe_reads = [
        HeaderRead("a probe", final.header.round_number, compute_header_digest(final.header))
        for final in history.select_events(FinalRound)
    ]
    for read in history.select_events(HeaderRead) + probe_reads:
        description = f"round {read.round_number} read from {read.source}"
        if read.digest is None:
            yield Violation(
                "P4/final-round-missing", f"{description} is missing after it was final"
            )
        elif not digests.get(read.round_number, read.digest).startswith(read.digest):
            yield Violation("P2/header-changed", f"{description} has another digest, {read.digest}")
    for status in history.select_events(StatusRead):
        final_number = status.round_number - (status.phase is not Phase.FINAL)
        latest = headers.get(final_number)
        if latest and status.model != shorten_digest(latest.model.digest):
            message = f"{status.coordinator} served model {status.model} after round {final_number}"
            yield Violation("P2/model-changed", message)


def _check_balances(history: History) -> Iterator[Violation]:
    """After every fault, each key's account is the sum of the statements that it was shown."""
    vested: Counter[int] = Counter()
    pending: Counter[int] = Counter()
    for result in history.select_events(ResultRead):
        vested[result.worker_index] += result.vested
        pending[result.worker_index] += result.reward + result.refunded + result.released
        pending[result.worker_index] -= result.vested + result.forfeited
    for balance in history.select_events(BalanceRead):
        index = balance.worker_index
        for name, amount, expected in (
            ("vested", balance.vested, vested[index]),
            ("pending", balance.pending, pending[index]),
        ):
            if amount != expected:
                rule = "P3/reward-lost" if amount < expected else "P3/paid-twice"
                yield Violation(rule, f"worker {index} has {amount} {name}, expected {expected}")


def _check_vesting(history: History) -> Iterator[Violation]:
    """A key that always cheats is never merged or paid, and an honest one forfeits nothing."""
    if history.plan.scenario.build_parameters().training.mode == "open":
        return
    labels = defaultdict(set)
    for commit in history.select_events(CommitAttempt):
        if commit.commitment:
            labels[commit.worker_index].add(commit.label)
    for reveal in history.select_events(RevealAttempt):
        if _is_within_extension(history, reveal):  # a late sender trains honestly
            labels[reveal.worker_index].add(HONEST)
    for result in history.select_events(ResultRead):
        key_labels = labels.get(result.worker_index, {HONEST})  # a reference worker has none
        description = f"round {result.round_number}: worker {result.worker_index}"
        if result.vested and HONEST not in key_labels:
            message = f"{description} ({min(key_labels)}) vested {result.vested}"
            yield Violation("P6/attacker-vested", message)
        if result.weight and HONEST not in key_labels:
            message = f"{description} ({min(key_labels)}) has weight {result.weight}"
            yield Violation("P6/attacker-merged", message)
        if result.forfeited and key_labels == {HONEST}:
            yield Violation("P6/honest-forfeited", f"{description} forfeited {result.forfeited}")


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
