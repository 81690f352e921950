"""A model of `CertificationStudy` with the real draws and verdicts, for 10**5 rounds in seconds.

It assumes that the audit of a disputed false update fails in the next round, and that a sample's
present auditors answer in time. The colluders confirm false updates, and stay silent on honest ones
if that leaves them the larger share.
"""

import itertools
import random

import numpy as np
from numpy.typing import NDArray

from devtools.simulation import world
from devtools.simulation.vetted_attacks import Attack, draw_paused_count
from hearthline.protocol.committees.sample_rules import (
    COLLUDING_PERCENT,
    iterate_sample_auditors,
    judge_sample,
    plan_samples,
)
from hearthline.protocol.committees.votes import split_sketches
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.decisions import ReplayVerdict

_DRAW_COUNT = 2000  # rounds of auditors, which a run reuses with other keys
_VERDICTS = list(ReplayVerdict)


class CertificationModel:
    """A pool of `worker_count` vetted keys. A false update has `weight_ratio` mean weights."""

    def __init__(
        self, validator_count: int, worker_count: int, weight_ratio: float, seed: int
    ) -> None:
        self._parameters = Parameters()
        self._plan = plan_samples(self._parameters, validator_count)
        self._worker_count = worker_count
        self._weight_ratio = weight_ratio
        self._seed = seed
        opening, rng = (
            world.build_first_opening(validator_count, self._parameters),
            random.Random(seed),
        )
        colluder_count, colluding, paused = validator_count * COLLUDING_PERCENT // 100, [], []
        for _ in range(_DRAW_COUNT):
            orders = iterate_sample_auditors(rng.randbytes(32).hex(), opening)
            auditors = np.array(list(itertools.islice(orders, self._plan.sample_count)))
            paused_end = colluder_count + draw_paused_count(validator_count, rng)
            colluding.append((auditors < colluder_count).sum(axis=1))
            paused.append((auditors < paused_end).sum(axis=1) - colluding[-1])
        self._colluding, self._paused = np.array(colluding), np.array(paused)
        self._verdicts = self._build_verdicts()

    def estimate_false_weight(self, attack: Attack, round_count: int) -> tuple[float, float]:
        """Return the mean share of false weight, and the share of the rounds that fall back."""
        rng = np.random.default_rng(self._seed)
        shares = (0, attack.cheating_share, attack.last_cheating_share)
        outcomes = [self._draw_rounds(attack, share, round_count, rng) for share in shares]
        total, fallback_count, remaining_count = 0.0, 0, 0
        was_refuted = was_exposed = False
        for rows in zip(*outcomes, strict=True):
            is_fallback = bool(remaining_count) or was_refuted
            weight, fallback_weight, is_certified, is_refuted, is_exposed = rows[
                0 if is_fallback else 1 + was_exposed
            ]
            is_fallback |= not is_certified
            total += fallback_weight if is_fallback else weight
            fallback_count += is_fallback
            remaining_count = max(0, remaining_count - 1)
            remaining_count = self._parameters.fallback_rounds if was_exposed else remaining_count
            was_refuted, was_exposed = bool(is_refuted), bool(is_exposed)
        return total / round_count, fallback_count / round_count

    def _build_verdicts(self) -> NDArray[np.int64]:
        """Return the index of each verdict, by falseness, colluding seats and paused seats."""
        seat_count, tolerance = self._plan.auditor_count, self._parameters.audit_tolerance
        honest_row, false_row = (world.compute_true_replay(number, "") for number in (1, 2))
        verdicts = np.zeros((2, seat_count + 1, seat_count + 1), np.int64)
        for is_false, colluding, paused in np.ndindex(verdicts.shape):
            rows = [honest_row] * (seat_count - colluding - paused)
            rows += [false_row] * colluding * is_false
            sketch = split_sketches(false_row if is_false else honest_row)[0]
            verdict = judge_sample(tolerance, seat_count, rows, sketch)
            verdicts[is_false, colluding, paused] = _VERDICTS.index(verdict)
        return verdicts

    def _draw_rounds(
        self, attack: Attack, cheating_share: float, round_count: int, rng: np.random.Generator
    ) -> list[list[float]]:
        """Return the false share if certified and if not, is_certified, is_refuted, is_exposed."""
        plan, indexes = self._plan, rng.integers(_DRAW_COUNT, size=round_count)
        colluding, paused = self._colluding[indexes], self._paused[indexes]
        cheating_share = min(cheating_share, attack.key_share)
        padding_share = attack.key_share - cheating_share
        # Keys that withhold are eligible only in every second round.
        padding_share *= {"late": 0, "withhold": 0.5}.get(attack.padding, 1)
        honest_share = 1 - attack.key_share
        draws = rng.random(colluding.shape) * (honest_share + cheating_share + padding_share)
        is_ally, is_cheater = draws < cheating_share + padding_share, draws < cheating_share
        is_captured = colluding >= min(attack.captured_seat_count, plan.auditor_count)
        is_false = (is_cheater & (colluding == 0)) | (is_ally & is_captured)
        verdicts = self._verdicts[is_false.astype(int), colluding, paused]
        is_confirmed = verdicts == _VERDICTS.index(ReplayVerdict.CONFIRMED)
        if attack.padding == "withhold":
            is_confirmed &= is_false | ~is_ally
        is_refuted = (verdicts == _VERDICTS.index(ReplayVerdict.REFUTED)).any(axis=1)
        is_disputed = (verdicts == _VERDICTS.index(ReplayVerdict.DISPUTED)).any(axis=1)
        has_weight = ~is_ally | (attack.padding == "full")  # a short shard has almost none
        sampled_false = (is_confirmed & is_false).sum(axis=1) * self._weight_ratio
        sampled_honest = (is_confirmed & ~is_false & has_weight).sum(axis=1)
        population = self._worker_count * (honest_share + cheating_share + padding_share)
        unsampled_count = self._worker_count * max(0, 1 - plan.sample_count / population)
        false = sampled_false + unsampled_count * cheating_share * self._weight_ratio
        honest_share += padding_share * (attack.padding == "full")
        honest = sampled_honest + unsampled_count * honest_share
        columns = (
            false / (false + honest),
            sampled_false / np.maximum(1, sampled_false + sampled_honest),
            ~is_refuted & (is_confirmed.sum(axis=1) >= plan.min_confirmed_count),
            is_refuted,
            is_refuted | is_disputed,
        )
        rows: list[list[float]] = np.stack(columns, axis=1).tolist()
        return rows
