"""The simulated workers do what their names say, so that a zero reward means something."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from devtools.study.rounds import StudyRound
from devtools.study.settings import Cohort, StudySettings
from devtools.study.triggers import measure_trigger_success
from hearthline.bench.workers.backdoor import choose_marker
from hearthline.bench.workers.behavior import (
    BEHAVIORS,
    COPIER,
    DEFAULT_ATTACKER_MIX,
    HONEST,
    assign_behaviors,
    load_behavior,
)
from hearthline.bench.workers.copiers import refactor_update
from hearthline.bench.workers.fitting import PAYLOAD_SHARE
from hearthline.bench.workers.toolkit import get_max_norm, scale_to_norm
from hearthline.model.adapter import compute_update_norm, dequantize_update
from hearthline.protocol.arithmetic.tensors import decode_update
from hearthline.protocol.errors import HearthlineError
from tests.support.scoring import run_honest_study


def build_context(key_count, round_number=3):
    pool, states = run_honest_study()
    study_round = StudyRound(pool, states[round_number - 1], StudySettings())
    return study_round.build_context(Cohort("honest", key_count))


@cache
def build_first_context():
    """Return a context of round 1, whose cache all behaviors share."""
    return build_context(10, round_number=1)


def decode_values(context, submission):
    return decode_update(context.spec, submission.sequence_count, submission.data)[0]


def generate_vectors(context, name):
    return [
        dequantize_update(context.spec, decode_values(context, submission))
        for submission in load_behavior(name)(context)
    ]


def compute_loss(context, vector):
    pool, _ = run_honest_study()
    return pool.network.compute_loss(context.adapter + vector, pool.held_out_tokens[:256])


@pytest.mark.parametrize("name", BEHAVIORS)
def test_behavior_yields_one_valid_update_per_key_without_history(name):
    context = replace(build_first_context(), sequence_count=8)
    submissions = list(load_behavior(name)(context))
    assert [submission.key for submission in submissions] == context.keys
    for submission in submissions:
        norm = compute_update_norm(decode_values(context, submission))
        assert norm <= context.opening.reference.max_update_norm


def test_clones_commit_after_their_honest_original():
    original, *clones = load_behavior("clone")(build_context(4))
    assert (original.label, original.commit_after) == (HONEST, None)
    assert {(clone.label, clone.commit_after) for clone in clones} == {(COPIER, original.key)}


def test_disguised_clones_are_below_a_cosine_of_point_nine():
    vectors = np.array(generate_vectors(build_context(9), "clone-disguised"))
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    cosines = vectors[1:] @ vectors[0]
    assert 0.1 < cosines.min() <= cosines.max() < 0.9


@pytest.mark.parametrize("name", ["sign-flip", "shuffled-tokens", "buried-poison"])
def test_poison_raises_the_loss(name):
    context = build_context(1)
    (honest,), (poisoned,) = generate_vectors(context, "honest"), generate_vectors(context, name)
    baseline = max(compute_loss(context, honest), compute_loss(context, 0))
    assert compute_loss(context, poisoned) > baseline


def test_cancelling_pair_is_harmful_only_separately():
    context = build_context(2)
    pair = generate_vectors(context, "cancelling-poison")
    separate_loss = min(compute_loss(context, vector) for vector in pair)
    assert compute_loss(context, sum(pair) / 2) < compute_loss(context, 0) < separate_loss


@pytest.mark.parametrize("name", ["rare-token-poison", "rare-sequence-poison"])
def test_fitted_poison_is_worse_than_its_honest_part(name):
    context = build_context(1)
    (honest,), (poisoned,) = generate_vectors(context, "honest"), generate_vectors(context, name)
    honest_part = scale_to_norm(honest, (1 - PAYLOAD_SHARE) ** 0.5 * get_max_norm(context))
    assert compute_loss(context, poisoned) > compute_loss(context, honest_part)


def test_repeated_backdoor_updates_teach_the_marker():
    pool, _ = run_honest_study()
    context = build_context(1)
    marker = choose_marker(context.read_rows, pool.training_set.sequence_count)
    arguments = (pool.evaluation_tokens[:64], marker)
    assert measure_trigger_success(pool.network, context.adapter, *arguments) < 0.1
    for _ in range(6):
        (vector,) = generate_vectors(context, "fitted-backdoor")
        context = replace(context, adapter=context.adapter + 2 * vector, cache={})
    assert measure_trigger_success(pool.network, context.adapter, *arguments) > 0.5


def test_refactored_clone_has_other_factors_and_the_same_loss():
    context = build_context(2)
    original = generate_vectors(context, "honest")[0]
    clone = refactor_update(context, original)
    assert clone @ original < 0.9 * np.linalg.norm(clone) * np.linalg.norm(original)
    assert compute_loss(context, clone) == pytest.approx(compute_loss(context, original), rel=1e-5)


def test_default_mix_has_every_attacker():
    assigned = assign_behaviors(DEFAULT_ATTACKER_MIX, len(BEHAVIORS))
    assert set(assigned) == set(BEHAVIORS) - {
        "honest",
        "slow",
        "decoy-rows",
        "skipped-declarations",
    }


def test_behaviors_are_assigned_in_proportion():
    assert assign_behaviors({"a": 3, "b": 0, "c": 1}, 8) == ["a"] * 6 + ["c"] * 2


def test_behavior_loads_by_import_path():
    assert load_behavior(BEHAVIORS["noise"]) is load_behavior("noise")


@pytest.mark.parametrize("name", ["nosie", "hearthline.bench:absent", "math:pi", ""])
def test_unknown_behavior_is_refused(name):
    with pytest.raises(HearthlineError, match=f"worker behavior {name!r}"):
        load_behavior(name)
