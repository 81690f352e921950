"""The replays of a round's own shards, and whether they certify its other eligible updates.

A replay needs the shard and the model, but not the update. So replays are announced at the cutoff
for reservations, and run beside the workers' training. Their tasks open when the commits close,
which discloses the seed of the sketches.

If the budget covers all keys, each gets a vote, and the round waits for those as long as most of
their auditors work. Otherwise a secret sample of the eligible keys is replayed, and the rest of the
budget goes to votes on unvetted keys. If no sampled key commits and the others are covered, those
get votes after all, since the round could merge nothing else.
"""

from collections.abc import Iterable, Mapping, Sequence

from hearthline.protocol.committees.audit_draws import list_auditor_order
from hearthline.protocol.committees.audits import (
    MAX_QUEUE_LENGTH,
    Audit,
    ReplayBudget,
    compute_failure_margin,
    count_replays,
    is_small_pool,
)
from hearthline.protocol.committees.context import RevealedUpdate
from hearthline.protocol.committees.costs import (
    CostModel,
    count_replay_tokens,
    estimate_shard_replay_ms,
)
from hearthline.protocol.committees.entries import ReportEntry
from hearthline.protocol.committees.partial_replays import compute_report_delay_ms
from hearthline.protocol.committees.records import (
    AuditDraw,
    AuditEvidence,
    AuditProgress,
    AuditResult,
    ConfirmedVote,
    SampleDispute,
    SampleEvidence,
)
from hearthline.protocol.committees.registry import TaskRegistry
from hearthline.protocol.committees.sample_rules import (
    COLLUDING_PERCENT,
    draw_keys,
    find_confirming_rows,
    iterate_sample_auditors,
    plan_samples,
)
from hearthline.protocol.committees.samples import Sample
from hearthline.protocol.committees.tasks import AnnouncementsEnded, ReplayAnnounced
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.decisions import FallbackReason, ReplayVerdict, Standing
from hearthline.protocol.shards import Shard, derive_shard_seed

VOTE_BUDGET_PERCENT = (
    75  # of `replays_per_validator`; the rest is for absent auditors and conflicts
)


def count_vote_replays(parameters: Parameters, validator_count: int) -> int:
    """Return the replays of a vote on an update of the open round, if every auditor answers."""
    return count_replays(compute_failure_margin(parameters), validator_count)


def count_covered_updates(parameters: Parameters, validator_count: int) -> int:
    """Return the most updates of which a round replays every one."""
    budget = parameters.replays_per_validator * validator_count * VOTE_BUDGET_PERCENT // 100
    return budget // count_vote_replays(parameters, validator_count)


def count_announced_replays(parameters: Parameters, validator_count: int, worker_count: int) -> int:
    """Return the most shards of its own round that a validator replays, for samples and votes."""
    validator_count = max(1, validator_count)
    vote_count = min(worker_count, count_covered_updates(parameters, validator_count))
    total_count = vote_count * count_vote_replays(parameters, validator_count)
    if worker_count > vote_count:
        sample_count, auditor_count = plan_samples(parameters, validator_count)
        total_count = max(total_count, min(worker_count, sample_count) * auditor_count)
    return -(-total_count // validator_count)


def count_full_reward_replays(parameters: Parameters, validator_count: int) -> int:
    """Return a validator's replays in a round that pays all of `round_reward`."""
    worker_count = parameters.full_reward_worker_count or parameters.max_workers
    count = count_announced_replays(parameters, validator_count, worker_count)
    return parameters.replays_per_validator + count


class RoundReplays:
    """Announces and runs the replays, and keeps each revealed update's verdict."""

    def __init__(self, registry: TaskRegistry, seed: Seed) -> None:
        opening, validator_count = registry.opening, len(registry.keys)
        self.are_awaited = False  # every commitment has a vote
        self.fallback_reason: FallbackReason | None = None  # set only if it takes some weight
        self._registry = registry
        self._seed = seed
        self._is_enabled = opening.procedure.mode == "replayed"
        self._plan = plan_samples(opening.parameters, validator_count)
        self._vote_size = count_vote_replays(opening.parameters, validator_count)
        self._covered_count = count_covered_updates(opening.parameters, validator_count)
        self._budget = ReplayBudget(registry, seed)
        self._has_room = False  # for the votes of keys that reserve after the cutoff
        self._late_keys: set[PublicKey] = set()
        self._sample_auditors: dict[PublicKey, tuple[int, ...]] = {}  # in the order of the draw
        self._vote_starts: dict[PublicKey, AuditProgress] = {}
        self._tasks: dict[PublicKey, Audit | Sample] = {}
        self._open_votes: list[Audit] = []
        self._has_unreplayed_keys = False  # that are eligible, and have committed
        self._finished: dict[PublicKey, tuple[ReplayVerdict, bytes]] = {}  # with the sketch
        self._voted_updates: list[RevealedUpdate] = []  # of `_finished`
        self._opened_ms = 0  # of the tasks
        self._wait_end_ms: int | None = None
        self._replay_ms = estimate_shard_replay_ms(registry.spec, opening.parameters)
        self._backlog_ends_ms: dict[int, int] = {}  # of the announced replays, by validator
        self._end_ms = 0  # by which every announced replay can be answered

    @property
    def is_wait_over(self) -> bool:
        """Whether most first auditors have answered, and the others have had as long again.

        Their replacements would need the time of whole replays, which silence could add for free.
        """
        return self._wait_end_ms is not None and self._registry.clock_ms >= self._wait_end_ms

    def get_remaining_ms(self, key_count: int) -> int:
        """Return the time that the replays still need; 0 if `key_count` keys have votes."""
        if not self._is_enabled or (key_count <= self._covered_count and not self._sample_auditors):
            return 0
        return max(0, self._end_ms - self._registry.clock_ms)

    def has_busy_auditors(self) -> bool:
        """Return whether over a third of the announced auditors still owe a report.

        They may be slower than `get_remaining_ms` assumes, and no leaf waits for their answers.
        """
        auditors: set[int] = set()
        for key, task in () if self.are_awaited else self._tasks.items():
            if task.is_open:
                announced = self._sample_auditors.get(key) or self._list_first_auditors(key)
                auditors |= task.awaited.intersection(announced)
        return 3 * len(auditors) > len(self._backlog_ends_ms)

    def announce_replays(self, standings: Mapping[PublicKey, Standing]) -> None:
        """Draw from the keys that have a slot at the cutoff, and tell the auditors."""
        if not self._is_enabled:
            return
        if len(standings) <= self._covered_count:
            self._has_room = True
            for key in standings:
                self._announce_vote(key)
            return
        eligible = (key for key, item in standings.items() if item is Standing.ELIGIBLE)
        keys = draw_keys(self._seed, "sample", eligible, self._plan.sample_count)
        orders = iterate_sample_auditors(self._seed, self._registry.opening)
        self._sample_auditors = dict(zip(keys, orders, strict=False))
        for key, auditors in self._sample_auditors.items():
            self._announce_replay(key, auditors)
        count = self._covered_count - -(-len(keys) * self._plan.auditor_count // self._vote_size)
        unvetted = (key for key, item in standings.items() if not item.is_vetted)
        for key in draw_keys(self._seed, "vote", unvetted, count):
            self._announce_vote(key)

    def add_late_key(self, key: PublicKey) -> None:
        """Announce a vote for a key that reserves after the cutoff, while all keys are covered."""
        self._late_keys.add(key)
        if self._has_room and len(self._vote_starts) < self._covered_count:
            self._announce_vote(key)

    def open_tasks(
        self,
        shards: Sequence[Shard],
        standings: Sequence[Standing],
        fallback_reason: FallbackReason | None,
    ) -> None:
        """Request the results for the committed `shards`."""
        registry, self._opened_ms = self._registry, self._registry.clock_ms
        sampled = {item.worker: item for item in shards if item.worker in self._sample_auditors}
        self.are_awaited = self._is_enabled and len(shards) <= self._covered_count and not sampled
        parameters, shard_size = (
            registry.parameters,
            registry.opening.procedure.shard_sequence_count,
        )
        # The replay of a partial shard ends later, and anyone sees when reports are logged. So all
        # reports wait for it, or else its key could withhold a false update that is sampled.
        has_partial_shards = any(shard.sequence_count < shard_size for shard in shards)
        delay_ms = has_partial_shards * compute_report_delay_ms(parameters)
        self._end_ms = max(self._end_ms, registry.clock_ms + delay_ms + parameters.task_timeout_ms)
        if self.are_awaited:
            self._sample_auditors = {}
            self._budget.total_count = len(shards) * len(registry.keys)  # to replace any auditor
        # In commit order, consecutive task IDs would show that no key between them is sampled.
        for key, auditors in self._sample_auditors.items():
            if key in sampled:
                self._tasks[key] = Sample(registry, sampled[key], auditors, delay_ms)
        for shard, standing in zip(shards, standings, strict=True):
            if (key := shard.worker) in sampled:
                continue
            if self.are_awaited or key in self._vote_starts:
                start = self._vote_starts.get(key) or self._draw_vote(key)
                self._tasks[key] = vote = Audit(registry, self._budget, shard, None, start)
                self._open_votes.append(vote)
            elif standing is Standing.ELIGIBLE:
                self._has_unreplayed_keys = self._is_enabled
        self._fall_back(fallback_reason)
        self.advance_votes()
        registry.publish_event(sorted(self._backlog_ends_ms), AnnouncementsEnded())

    def advance_votes(self) -> None:
        """Count the new answers."""
        self._open_votes = [
            vote for vote in self._open_votes if not vote.advance_vote() and vote.is_open
        ]
        # A pool too small for a colluder always waits, since one absent validator is a large share.
        may_have_colluders = len(self._registry.keys) * COLLUDING_PERCENT >= 100
        is_waiting = self.are_awaited and may_have_colluders and self._wait_end_ms is None
        if is_waiting and self._have_most_auditors_answered():
            self._wait_end_ms = 2 * self._registry.clock_ms - self._opened_ms

    def discard_results(self) -> None:
        """Make the votes so far inconclusive, since they may rely on discarded suspensions."""
        self._fall_back(self._registry.opening.fallback_reason)  # so may the audits that ended it
        for task in self._tasks.values():
            if isinstance(task, Audit):
                task.discard_result()

    def may_get_weight(self, update: RevealedUpdate) -> bool:
        """Return whether some measurement and some verdict would give `update` weight."""
        if not self._is_enabled or update.shard.worker in self._tasks:
            return True
        is_eligible = update.standing is Standing.ELIGIBLE and self.fallback_reason is None
        return is_eligible or update.standing is Standing.REFERENCE

    def is_awaited(self, update: RevealedUpdate) -> bool:
        """Return whether the score of `update` waits for an open vote."""
        return self.are_awaited and self._tasks[update.shard.worker].is_open

    def get_verdict(self, update: RevealedUpdate) -> ReplayVerdict | None:
        """Return the verdict on `update`, which is only probable before `finish_replay`."""
        key = update.shard.worker
        if (task := self._tasks.get(key)) is None:
            return None
        if isinstance(task, Sample):
            return task.compute_verdict(update.sketch)
        if (result := task.build_result(update.sketch)) is not None:
            return ReplayVerdict.PASSED if result.is_passed else ReplayVerdict.FAILED
        if self.is_awaited(update) and not self.is_wait_over:
            return ReplayVerdict.PASSED
        return ReplayVerdict.CONFIRMED if self._confirm_vote(update) else ReplayVerdict.UNDECIDED

    def finish_replay(self, update: RevealedUpdate) -> None:
        """Accept no further answer for `update`, whose weight is being fixed."""
        key = update.shard.worker
        if (task := self._tasks.get(key)) is None or key in self._finished:
            return
        task.close_task()
        verdict = self.get_verdict(update)
        assert verdict is not None
        self._finished[key] = (verdict, update.sketch)
        if isinstance(task, Audit):
            self._voted_updates.append(update)
        if verdict is ReplayVerdict.REFUTED:
            self._fall_back(FallbackReason.REFUTED_SAMPLE)

    def finish_certification(self) -> None:
        """Count the confirmed samples, once every revealed update has its verdict."""
        count = sum(item is ReplayVerdict.CONFIRMED for item, _ in self._finished.values())
        if count < self._plan.min_confirmed_count:
            self._fall_back(FallbackReason.TOO_FEW_CONFIRMED)

    def compute_timeout_ms(self, parameters: Parameters) -> int:
        """Return how long a locked leaf may wait for votes after the reveal deadline."""
        if not self.are_awaited:
            return 0
        registry = self._registry
        sequence_count = registry.opening.procedure.shard_sequence_count
        token_count = count_replay_tokens(registry.spec, sequence_count)
        work_ms = CostModel(registry.spec, parameters).estimate_compute_ms(token_count)
        # An auditor that answers only other tasks is replaced after `replays_per_validator`.
        period_count = parameters.replays_per_validator + len(self._tasks)
        if not is_small_pool(parameters, len(registry.keys)):  # replacements can be absent too
            period_count += compute_failure_margin(parameters)
        return (period_count + MAX_QUEUE_LENGTH) * (parameters.task_timeout_ms + 2 * work_ms)

    def list_audit_results(self) -> list[AuditResult]:
        """Return the results of the votes on scored updates."""
        tasks = ((self._tasks[key], sketch) for key, (_, sketch) in self._finished.items())
        results = (task.build_result(sketch) for task, sketch in tasks if isinstance(task, Audit))
        return list(filter(None, results))

    def list_disputes(self) -> dict[PublicKey, SampleDispute]:
        """Return the samples that an audit must settle."""
        return {
            key: task.build_dispute(sketch)
            for key, (verdict, sketch) in self._finished.items()
            if verdict.is_contradicted and isinstance(task := self._tasks[key], Sample)
        }

    def build_vote_evidence(self) -> tuple[AuditEvidence, ...]:
        """Return the matching replays of each conclusive vote."""
        votes = (task for task in self._tasks.values() if isinstance(task, Audit))
        return tuple(filter(None, (vote.build_evidence() for vote in votes)))

    def list_confirmed_votes(self) -> tuple[ConfirmedVote, ...]:
        """Return the evidence of each update that only the first draws of its vote confirm."""
        updates = (
            item
            for item in self._voted_updates
            if self.get_verdict(item) is ReplayVerdict.CONFIRMED
        )
        return tuple(filter(None, map(self._confirm_vote, updates)))

    def build_sample_evidence(self) -> tuple[SampleEvidence, ...]:
        """Return every sample in the order of the draw, also those of keys without a commitment."""
        return tuple(
            task.build_evidence(self._finished[key][1] if key in self._finished else None)
            if isinstance(task := self._tasks.get(key), Sample)
            else SampleEvidence(key)
            for key in self._sample_auditors
        )

    def _fall_back(self, reason: FallbackReason | None) -> None:
        if self._has_unreplayed_keys and self.fallback_reason is None:
            self.fallback_reason = reason

    def _list_first_auditors(self, key: PublicKey) -> list[int]:
        auditors = self._vote_starts[key].order[: self._vote_size]
        return [self._registry.indexes[auditor] for auditor in auditors]

    def _have_most_auditors_answered(self) -> bool:
        """Return whether most first auditors have answered, and a third of those of each vote.

        Votes on short shards finish early, so they do not show how long the others need. A key that
        reserved after the cutoff must not extend the wait.
        """
        busy_auditors: set[int] = set()
        for vote in self._open_votes:
            key = vote.shard.worker
            awaited = vote.awaited.intersection(self._list_first_auditors(key))
            if 3 * len(awaited) > 2 * self._vote_size and key not in self._late_keys:
                return False
            busy_auditors |= awaited
        auditors = set().union(*map(self._list_first_auditors, self._tasks))
        return 2 * len(busy_auditors) < len(auditors)

    def _confirm_vote(self, update: RevealedUpdate) -> ConfirmedVote | None:
        """An unvetted key may always cheat, so only the result of its vote gives it weight."""
        key, tolerance = update.shard.worker, self._registry.parameters.audit_tolerance
        if not (isinstance(vote := self._tasks[key], Audit) and update.standing.is_vetted):
            return None
        auditors = [item for item in self._list_first_auditors(key) if item in vote.rows]
        rows = [vote.rows[item] for item in auditors]
        indexes = find_confirming_rows(tolerance, self._vote_size, rows, update.sketch)
        entries = (vote.entries[auditors[index]] for index in indexes)
        reports = tuple(entry.message for entry in entries if isinstance(entry, ReportEntry))
        draw = self._vote_starts[key].draw
        assert draw is not None
        return ConfirmedVote(update.shard, update.sketch, draw.offset, reports) if reports else None

    def _draw_vote(self, key: PublicKey) -> AuditProgress:
        """Give each vote the validators after those of the last one, so that shares are equal."""
        registry = self._registry
        offset = len(self._vote_starts) * self._vote_size % len(registry.keys)
        order = list_auditor_order(self._seed, registry.keys, offset)
        draw = AuditDraw(registry.opening.round_number, offset)
        self._vote_starts[key] = AuditProgress((), draw, tuple(order))
        return self._vote_starts[key]

    def _announce_vote(self, key: PublicKey) -> None:
        self._draw_vote(key)
        self._announce_replay(key, self._list_first_auditors(key))

    def _announce_replay(self, key: PublicKey, auditors: Iterable[int]) -> None:
        registry = self._registry
        sequence_count = registry.opening.procedure.shard_sequence_count
        event = ReplayAnnounced(Shard(key, derive_shard_seed(self._seed, key), sequence_count))
        for validator in auditors:
            start_ms = max(registry.clock_ms, self._backlog_ends_ms.get(validator, 0))
            self._backlog_ends_ms[validator] = start_ms + self._replay_ms
            self._end_ms = max(self._end_ms, start_ms + self._replay_ms)
            registry.statistics[validator].announced_count += 1
            registry.publish_event((validator,), event)
