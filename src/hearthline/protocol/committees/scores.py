"""Turns locked leaves into scores, and passes the weights to the merge."""

from collections import defaultdict
from collections.abc import Mapping

import msgspec

from hearthline.protocol.committees.context import AttemptContext, RevealedUpdate
from hearthline.protocol.committees.divergence_votes import DivergenceVotes
from hearthline.protocol.committees.leaves import Leaf, MeasuredUpdate
from hearthline.protocol.committees.range_merge import RangeMerge
from hearthline.protocol.committees.replays import RoundReplays
from hearthline.protocol.committees.row_confirmations import RowConfirmations
from hearthline.protocol.committees.row_repeats import FailedRowChecks
from hearthline.protocol.committees.sums import SumAssigner
from hearthline.protocol.committees.waves import Waves
from hearthline.protocol.scoring.credit import Credit, compute_credit
from hearthline.protocol.scoring.decisions import ReplayVerdict, Standing
from hearthline.protocol.scoring.duplicates import EqualUpdate, choose_original
from hearthline.protocol.scoring.measurements import Measurement, ReferenceLimits, ZeroReason
from hearthline.protocol.scoring.reference import Sample
from hearthline.protocol.scoring.rules import compute_reference_limits


class ScoredUpdate(msgspec.Struct, frozen=True, gc=False):
    """The agreed outcome of one commitment."""

    result: Credit
    measurement: Measurement | None = None
    has_false_row: bool = False
    scorers: tuple[int, ...] = ()
    verdict: ReplayVerdict | None = None
    has_accused_row: bool = False


class Scores:
    """Fixes a leaf's weights when it locks, as if the round were certified.

    A later fallback replaces the merge with one of the few updates that keep their weight. So do
    new `reference_limits` that change a weight. A false row that is found later changes only pay.
    """

    def __init__(
        self, context: AttemptContext, replays: RoundReplays, waves: Waves, assigner: SumAssigner
    ) -> None:
        self.merge = RangeMerge(assigner)
        self.updates: dict[int, ScoredUpdate] = {}
        self.version = 0  # grows when `updates` changes
        self.waiting_ms: dict[Leaf, int] = {}  # since when each locked leaf awaits its weights
        self.divergence_votes = DivergenceVotes(context)
        self.reference_limits: ReferenceLimits | None = None
        self.equal_updates: tuple[tuple[int, ...], ...] = ()  # as in `Evidence`
        self._reference_samples: list[Sample] = []  # of the scored leaves
        self._context = context
        self._replays = replays
        self._waves = waves
        self._assigner = assigner
        self._is_certified = replays.fallback_reason is None  # as `updates` and `merge` assume
        self._is_after_deadline = False
        self._estimates: dict[int, tuple[object, Credit]] = {}  # (inputs, credit) by update index
        self._scored_leaves: list[Leaf] = []
        self._accused_leaves: dict[int, tuple[Leaf, FailedRowChecks]] = {}  # that are scored
        self._penalized = frozenset[int]()  # when those were last scored

    @property
    def has_open_repeats(self) -> bool:
        """Whether a repeated row check can still change the pay of a scored update."""
        return any(checks.is_open for _, checks in self._accused_leaves.values())

    def add_update(self, update: RevealedUpdate) -> None:
        """Put `update` into the merge, unless it cannot get weight."""
        if self._replays.may_get_weight(update):
            self.merge.add_update(update)

    def advance_scores(self, advanced_leaves: list[Leaf], *, is_after_deadline: bool) -> None:
        """Score the locked leaves that wait for nothing, and start the sums of the others."""
        clock_ms, self._is_after_deadline = self._context.registry.clock_ms, is_after_deadline
        locked_leaves = [leaf for leaf in advanced_leaves if leaf.results]
        if self._context.rules.is_training_open:
            for leaf in locked_leaves:
                self.divergence_votes.add_leaf(leaf)
            self.divergence_votes.advance_votes()
        for leaf in [*self.waiting_ms, *locked_leaves]:
            if not self._must_wait(leaf, clock_ms - self.waiting_ms.get(leaf, clock_ms)):
                self.waiting_ms.pop(leaf, None)
                self._finish_leaf(leaf)
            elif leaf not in self.waiting_ms:  # the wait rarely changes a weight
                self.waiting_ms[leaf] = clock_ms
                self._estimate_weights(leaf.results)
        self._apply_repeats()
        for leaf in advanced_leaves:
            self._estimate_weights(leaf.pop_estimates())

    def finish_scores(self) -> None:
        """Decide the certification or the duplicates, once every reveal is scored."""
        self._replays.finish_certification()
        self._apply_fallback()
        if self._context.rules.is_training_open:
            self._reject_duplicates()

    def _reject_duplicates(self) -> None:
        """Leave one update with credit among those that storage's checksum finds equal."""
        groups: defaultdict[tuple[int, bytes], list[MeasuredUpdate]] = defaultdict(list)
        results = (item for leaf in self._scored_leaves for item in leaf.results)
        for item in sorted(results, key=lambda item: item.update.update_index):
            if self.updates[item.update.update_index].result.credit:
                groups[item.update.checksum, item.update.sketch].append(item)
        equal_groups = [group for group in groups.values() if len(group) > 1]
        self.equal_updates = tuple(
            tuple(item.update.update_index for item in group) for group in equal_groups
        )
        result = Credit(ZeroReason.DUPLICATE)
        for group in equal_groups:
            updates = [item.update for item in group]
            candidates = [
                EqualUpdate(item.measurement, update.shard.sequence_count, update.standing)
                for item, update in zip(group, updates, strict=True)
            ]
            del updates[choose_original(candidates)]
            for index in (update.update_index for update in updates):
                self.updates[index] = msgspec.structs.replace(self.updates[index], result=result)
            self.merge.set_weights((update, 0) for update in updates)
            self.version += 1

    def _estimate_weights(self, results: list[MeasuredUpdate]) -> None:
        """Give the merge the weights that `results` will probably get."""
        self.merge.set_weights(
            (item.update, self._score_update(item, {}, ()).result.weight)
            for item in results
            if self.merge.has_update(item.update)
        )

    def _must_wait(self, leaf: Leaf, wait_ms: int) -> bool:
        """A leaf waits for the votes of a covered round, or for contested screening if open."""
        context, parameters = self._context, self._context.registry.parameters
        if self._replays.are_awaited:
            is_pending = any(map(self._replays.is_awaited, leaf.updates))
            is_over = self._replays.is_wait_over
            timeout_ms = 0 if is_over else self._replays.compute_timeout_ms(parameters)
        else:
            checks = leaf.failed_checks
            is_pending = isinstance(checks, RowConfirmations) and checks.advance_repeats()
            timeout_ms = parameters.task_timeout_ms + len(leaf.updates) * context.measure_ms
        is_pending &= wait_ms < timeout_ms or not self._is_after_deadline
        return is_pending or leaf in self.divergence_votes.pending_leaves

    def _finish_leaf(self, leaf: Leaf) -> None:
        for update in leaf.updates:
            self._replays.finish_replay(update)
        self._apply_fallback()
        self._scored_leaves.append(leaf)
        if isinstance(leaf.failed_checks, RowConfirmations):
            leaf.failed_checks.close_repeats()
        elif leaf.failed_checks:
            self._accused_leaves[leaf.leaf_index] = (leaf, leaf.failed_checks)
        self._score_leaf(leaf)
        if self._update_reference_limits(leaf):
            self._rescore_leaves()
        else:
            self._fix_weights(leaf)

    def _update_reference_limits(self, leaf: Leaf) -> bool:
        """Apply the reference updates of the scored `leaf`; return if a fixed weight changes."""
        registry, rules = self._context.registry, self._context.rules
        for update in leaf.updates if rules.is_training_open else ():
            scored = self.updates[update.update_index]
            if update.standing is Standing.REFERENCE and not scored.has_false_row:
                assert scored.measurement is not None
                self._reference_samples.append((scored.measurement, update.shard.sequence_count))
        samples = self._reference_samples
        limits = compute_reference_limits(registry.spec, registry.opening, rules, samples)
        if limits == self.reference_limits:
            return False
        self.reference_limits = limits
        indexes = self.updates.keys() - set(leaf.update_indexes)
        weights = {index: self.updates[index].result.weight for index in indexes}
        for item in self._scored_leaves:
            self._score_leaf(item)
        return any(self.updates[index].result.weight != weights[index] for index in indexes)

    def _score_leaf(self, leaf: Leaf) -> None:
        rows = leaf.failed_checks.list_accused_rows() if leaf.failed_checks else {}
        scorers, self.version = tuple(leaf.counted), self.version + 1
        for item in leaf.results:
            self.updates[item.update.update_index] = self._score_update(item, rows, scorers)

    def _score_accused_rows(self, leaf: Leaf, checks: FailedRowChecks) -> None:
        rows = checks.list_accused_rows()
        for item in map(leaf.results.__getitem__, checks.row_indexes):
            scored = self.updates[index := item.update.update_index]
            flags = (scored.has_false_row, scored.has_accused_row)
            if flags != (rows.get(index) is True, rows.get(index) is False):
                self.updates[index] = self._score_update(item, rows, scored.scorers)
                self.version += 1

    def _score_update(
        self, item: MeasuredUpdate, accused_rows: Mapping[int, bool], scorers: tuple[int, ...]
    ) -> ScoredUpdate:
        update = item.update
        verdict, is_false = self._replays.get_verdict(update), accused_rows.get(update.update_index)
        has_false_row, has_accused_row = is_false is True, is_false is False
        inputs = (item.measurement, is_false, verdict, self._is_certified, self.reference_limits)
        known_inputs, result = self._estimates.pop(update.update_index, (None, None))
        if result is None or inputs != known_inputs:  # most estimates are right
            result = compute_credit(
                self._context.rules,
                item.measurement,
                update.shard.sequence_count,
                has_false_row=has_false_row,
                standing=update.standing,
                verdict=verdict,
                is_certified=self._is_certified,
                has_accused_row=has_accused_row,
                reference_limits=self.reference_limits,
            )
        if not scorers:
            self._estimates[update.update_index] = (inputs, result)
        return ScoredUpdate(
            result, item.measurement, has_false_row, scorers, verdict, has_accused_row
        )

    def _fix_weights(self, leaf: Leaf) -> None:
        updates = filter(self.merge.has_update, leaf.updates)
        weights = [(item, self.updates[item.update_index].result.weight) for item in updates]
        self.merge.set_weights(weights)

    def _apply_repeats(self) -> None:
        """Score the leaves again whose false rows an answer or a penalty may have changed."""
        context, penalized = self._context, self._context.registry.penalized
        indexes, context.repeated_leaf_indexes = context.repeated_leaf_indexes, set()
        if added := penalized - self._penalized:
            self._penalized = penalized
            indexes.update(
                i for i, (leaf, _) in self._accused_leaves.items() if leaf.involves_any(added)
            )
        for index in sorted(indexes & self._accused_leaves.keys()):
            leaf, checks = self._accused_leaves[index]
            checks.close_repeats(penalized)
            self._score_accused_rows(leaf, checks)

    def _apply_fallback(self) -> None:
        if not self._is_certified or self._replays.fallback_reason is None:
            return
        self._is_certified = False
        self.merge.close_sums()
        self.merge = RangeMerge(self._assigner, self.merge.inputs.version + 1)
        leaves = self._waves.leaves
        self._add_leaves([leaf for leaf in leaves if leaf.progress.start_ms is not None])
        self.merge.close_wave(is_after_deadline=self._is_after_deadline)
        self._rescore_leaves()
        self._add_leaves([leaf for leaf in leaves if leaf.progress.start_ms is None])

    def _rescore_leaves(self) -> None:
        for leaf in self._scored_leaves:
            self._score_leaf(leaf)
            self._fix_weights(leaf)

    def _add_leaves(self, leaves: list[Leaf]) -> None:
        for leaf in leaves:
            for update in leaf.updates:
                self.add_update(update)
