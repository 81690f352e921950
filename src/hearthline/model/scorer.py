"""A validator's measurements of one round's updates."""

import math
from collections.abc import Iterable

from hearthline.model.adapter import Adapter, compute_update_norm
from hearthline.model.challenges import ShardChallenger
from hearthline.model.effects import Effect, EffectEstimator
from hearthline.model.network import Network, Tokens
from hearthline.model.slices import draw_slice
from hearthline.pool.training_set import TrainingSet
from hearthline.protocol.arithmetic.tensors import Buffer, decode_update
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.records import RoundChallenge
from hearthline.protocol.scoring.measurements import (
    LOSS_SCALE,
    MALFORMED_NORM,
    RATIO_SCALE,
    Measurement,
    ScoringRules,
)


def _clamp_value(value: float, limit: int) -> int:
    """Round `value` into [-`limit`, `limit`]; NaN becomes -`limit`."""
    return round(min(value, limit)) if value > -limit else -limit


def build_measurement(
    rules: ScoringRules, norm: int, effect: Effect, agreement: float
) -> Measurement:
    """Convert to integers that are bounded and continuous in `effect`.

    Rounding errors grow with the divergence, so the score fades to 0 between the largest payable
    divergence and twice that. Updates beyond, and non-finite ones, all get the same values.
    """
    ceiling = rules.divergence_ceiling
    is_finite = math.isfinite(effect.divergence + effect.score)
    divergence = min(ceiling, effect.divergence * LOSS_SCALE) if is_finite else ceiling
    attenuation = min(1.0, 2 - 2 * divergence / ceiling)
    # `estimate_loss_increase` would read a score that is clamped before its gain as curvature.
    max_score = max(2 * rules.max_credit, rules.beta * rules.max_gain // RATIO_SCALE)
    return Measurement(
        norm=norm,
        score=round(attenuation * _clamp_value(effect.score * LOSS_SCALE, max_score)),
        gain=_clamp_value(effect.gain * LOSS_SCALE, rules.max_gain),
        z=_clamp_value(effect.z * RATIO_SCALE, 2 * rules.min_z + RATIO_SCALE),
        divergence=round(max(0, divergence)),
        agreement=_clamp_value(agreement * RATIO_SCALE, RATIO_SCALE),
    )


class RoundScorer:
    """Measures updates against `adapter`. The constructor runs the passes that all share."""

    def __init__(
        self,
        network: Network,
        adapter: Adapter,
        batch_tokens: Tokens,
        challenge: RoundChallenge,
        shard_seed: Seed,
        training_set: TrainingSet,
    ) -> None:
        self._network = network
        self._rules = rules = challenge.rules
        values = network.load_vector(adapter)
        slice_tokens = draw_slice(
            batch_tokens, challenge.seed, rules.slice_sequence_count, rules.slice_length
        )
        with network.enforce_floor():
            self._estimator = EffectEstimator(network, values, batch_tokens, slice_tokens, rules)
        self._challenger = ShardChallenger(network, values, challenge, shard_seed, training_set)

    def _is_valid_count(self, sequence_count: int) -> bool:
        return 1 <= sequence_count <= self._rules.shard_sequence_count

    def prepare_challenges(self, commitments: Iterable[tuple[PublicKey, int, int]]) -> None:
        """Run the shard challenge of each (worker, sequence count, shard nonce) in advance."""
        with self._network.enforce_floor():
            for worker, sequence_count, shard_nonce in commitments:
                if self._is_valid_count(sequence_count):
                    self._challenger.prepare_challenge(worker, sequence_count, shard_nonce)

    def measure_updates(
        self, updates: Iterable[tuple[PublicKey, int, int, Buffer]]
    ) -> list[Measurement]:
        """Measure each (worker, sequence count, shard nonce, update file) independently."""
        with self._network.enforce_floor():
            return [self._measure_update(*update) for update in updates]

    def _measure_update(
        self, worker: PublicKey, sequence_count: int, shard_nonce: int, data: Buffer
    ) -> Measurement:
        if not self._is_valid_count(sequence_count):
            return Measurement(MALFORMED_NORM)
        try:
            values, proof = decode_update(self._network.spec, sequence_count, data)
        except RefusedError:
            return Measurement(MALFORMED_NORM)
        norm = compute_update_norm(values)
        if norm > self._rules.max_update_norm:
            return Measurement(norm)
        agreement = self._challenger.measure_proof(worker, shard_nonce, proof)
        effect = self._estimator.measure_effect(values, norm)
        return build_measurement(self._rules, norm, effect, agreement)
