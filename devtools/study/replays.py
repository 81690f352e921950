"""The samples and votes of a simulated round, with colluding and paused validators.

Colluders warn their allies of every replay that they are drawn for, confirm their allies' samples,
and contradict all others. They answer votes and audits truthfully, since a lie there loses stake.
"""

from collections.abc import Container, Mapping, Sequence

from devtools.study.results import UpdateOutcome
from devtools.study.settings import StudySettings
from hearthline.bench.coalition.view import draw_sketch
from hearthline.protocol.committees.audit_draws import list_auditor_order
from hearthline.protocol.committees.messages import Report
from hearthline.protocol.committees.records import SampleDispute
from hearthline.protocol.committees.replays import count_covered_updates, count_vote_replays
from hearthline.protocol.committees.sample_rules import (
    draw_keys,
    iterate_sample_auditors,
    judge_sample,
    plan_samples,
)
from hearthline.protocol.committees.votes import join_sketches
from hearthline.protocol.crypto import PublicKey, Seed, Signed
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.decisions import FallbackReason, ReplayVerdict, Standing

# These stand for the sketch of any update that matches its replay, and of any that does not.
TRUE_SKETCH, FALSE_SKETCH = (draw_sketch("0" * 64, name) for name in ("true", "false"))
_ROWS = {item: join_sketches(item, item) for item in (TRUE_SKETCH, FALSE_SKETCH)}


def get_sketch(update: UpdateOutcome) -> bytes:
    """Return the sketch that stands for `update`."""
    return TRUE_SKETCH if update.matches_replay else FALSE_SKETCH


class StudyReplays:
    """The draw at the cutoff of the round of `opening`, and the verdicts that follow."""

    def __init__(
        self,
        seed: Seed,
        opening: RoundOpening,
        settings: StudySettings,
        standings: Mapping[PublicKey, Standing],
    ) -> None:
        parameters, validators = opening.parameters, opening.validators
        count = len(validators)
        self.disputes: dict[PublicKey, SampleDispute] = {}
        self._opening, self._plan = opening, plan_samples(parameters, count)
        self._colluders = set(validators[: count * settings.colluding_percent // 100])
        others = (key for key in validators if key not in self._colluders)
        paused_count = round(count * settings.paused_percent / 100)
        self._paused = set(draw_keys(seed, "paused", others, paused_count))
        self._samples: dict[PublicKey, list[PublicKey]] = {}
        vote_size, voted_keys = count_vote_replays(parameters, count), list(standings)
        if len(standings) > (covered_count := count_covered_updates(parameters, count)):
            eligible = (key for key, item in standings.items() if item is Standing.ELIGIBLE)
            keys = draw_keys(seed, "sample", eligible, self._plan.sample_count)
            for key, indexes in zip(keys, iterate_sample_auditors(seed, opening), strict=False):
                self._samples[key] = [validators[index] for index in indexes]
            covered_count -= -(-len(keys) * self._plan.auditor_count // vote_size)
            unvetted = (key for key, item in standings.items() if not item.is_vetted)
            voted_keys = draw_keys(seed, "vote", unvetted, covered_count)
        order = 2 * list_auditor_order(seed, validators, 0)
        self._votes = {
            key: order[index * vote_size % count :][:vote_size]
            for index, key in enumerate(voted_keys)
        }

    def is_warned(self, key: PublicKey) -> bool:
        """Return whether a colluder knows that the round replays `key`."""
        return not self._colluders.isdisjoint(self._samples.get(key) or self._votes.get(key, ()))

    def has_vote(self, key: PublicKey) -> bool:
        """Return whether a vote replays `key` in this round."""
        return key in self._votes

    def judge_updates(
        self, updates: Sequence[UpdateOutcome], allies: Container[PublicKey]
    ) -> FallbackReason | None:
        """Set the verdicts of `updates`, and return why the round falls back, if it does."""
        for update in updates:
            if update.key in self._samples:
                update.verdict = self._judge_sample(update, is_ally=update.key in allies)
            elif update.key in self._votes:
                is_passed = update.matches_replay
                update.verdict = ReplayVerdict.PASSED if is_passed else ReplayVerdict.FAILED
        verdicts = [update.verdict for update in updates]
        if not any(item.standing is Standing.ELIGIBLE and not item.verdict for item in updates):
            return None
        if self._opening.fallback_reason:
            return self._opening.fallback_reason
        if ReplayVerdict.REFUTED in verdicts:
            return FallbackReason.REFUTED_SAMPLE
        has_too_few = verdicts.count(ReplayVerdict.CONFIRMED) < self._plan.min_confirmed_count
        return FallbackReason.TOO_FEW_CONFIRMED if has_too_few else None

    def _judge_sample(self, update: UpdateOutcome, *, is_ally: bool) -> ReplayVerdict:
        sketch = get_sketch(update)
        colluders_sketch = sketch if is_ally else FALSE_SKETCH
        answers = {
            key: colluders_sketch if key in self._colluders else TRUE_SKETCH
            for key in self._samples[update.key]
            if key not in self._paused
        }
        rows = [_ROWS[item] for item in answers.values()]
        tolerance = self._opening.parameters.audit_tolerance
        verdict = judge_sample(tolerance, self._plan.auditor_count, rows, sketch)
        if verdict.is_contradicted:
            report = Report(self._opening.round_number, 0, "", b"", 0)
            accusations = (Signed(report, key, "") for key in answers if answers[key] != sketch)
            is_refuted = verdict is ReplayVerdict.REFUTED
            self.disputes[update.key] = SampleDispute(is_refuted, tuple(accusations))
        return verdict
