"""The known-answer test that a validator passes before it takes tasks."""

import msgspec
import numpy as np

from hearthline.model.adapter import Adapter
from hearthline.model.network import Network, Tokens
from hearthline.model.scorer import RoundScorer
from hearthline.pool.training_set import TrainingSet
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import Genesis, ModelSpec
from hearthline.protocol.records import RoundChallenge
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.scoring.measurements import (
    Measurement,
    Reference,
    ScoringConfig,
    ScoringRules,
)
from hearthline.protocol.scoring.rules import compute_rules

_SEED = hash_tagged("self-test")
_CASE_COUNT = 3
_SEQUENCE_COUNT = 2
_TOLERANCE_DIVISOR = 32  # two validators that pass differ by at most a sixteenth


def _build_rules(spec: ModelSpec, reference: Reference) -> ScoringRules:
    rules = compute_rules(
        ScoringConfig(mode="bounded", full_budget_update_count=1),
        reference,
        sequence_length=spec.sequence_length,
        batch_sequence_count=1,
        shard_sequence_count=1,
        updates_per_validator=1,
    )
    return msgspec.structs.replace(
        rules, challenge_sequence_count=1, challenge_length=spec.sequence_length
    )


def _build_update(spec: ModelSpec, reference: Reference, case_index: int) -> bytes:
    """Return a pseudorandom update file with about 60% of the largest valid norm."""
    bound = min(32767, max(1, int(reference.max_update_norm / spec.value_count**0.5)))
    values = draw_integers(_SEED, spec.value_count, 2 * bound + 1, "values", case_index) - bound
    proof = draw_integers(_SEED, spec.sequence_length, 256, "proof", case_index)
    return encode_update(spec, values.astype(np.int16), proof.astype(np.uint8)[None])


def compute_self_test(
    network: Network, initial_adapter: Adapter, evaluation_tokens: Tokens, reference: Reference
) -> tuple[Measurement, ...]:
    """Measure fixed pseudorandom updates on the first sequences of the evaluation set."""
    tokens = evaluation_tokens[:_SEQUENCE_COUNT]
    challenge = RoundChallenge(_SEED, _build_rules(network.spec, reference))
    scorer = RoundScorer(network, initial_adapter, tokens, challenge, _SEED, TrainingSet([tokens]))
    updates = (
        (hash_tagged("self-test", index), 1, 0, _build_update(network.spec, reference, index))
        for index in range(_CASE_COUNT)
    )
    return tuple(scorer.measure_updates(updates))


def check_self_test(
    network: Network, initial_adapter: Adapter, evaluation_tokens: Tokens, genesis: Genesis
) -> None:
    """Raise HearthlineError unless this machine reproduces the answers in `genesis`."""
    rows = compute_self_test(network, initial_adapter, evaluation_tokens, genesis.reference)
    tolerances = _build_rules(network.spec, genesis.reference).tolerance
    for row, expected_row in zip(rows, genesis.self_test, strict=True):
        fields = zip(Measurement._fields, row, expected_row, tolerances, strict=True)
        for name, actual, expected, tolerance in fields:
            if abs(actual - expected) > tolerance // _TOLERANCE_DIVISOR:
                raise HearthlineError(
                    f"self-test failed: {name} is {actual}, expected {expected} within "
                    f"{tolerance // _TOLERANCE_DIVISOR}. A jury would convict this validator. "
                    "Use float32 without TF32 or autocast, and the pool's version of hearthline."
                )
