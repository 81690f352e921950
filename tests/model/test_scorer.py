"""Scores, verdicts and evaluation counts on real updates."""

import dataclasses

import msgspec
import numpy as np
import pytest

from hearthline.model.adapter import dequantize_update, quantize_update
from hearthline.model.effects import Effect
from hearthline.model.scorer import build_measurement
from hearthline.model.slices import draw_slice
from hearthline.protocol.scoring.credit import judge_update
from hearthline.protocol.scoring.measurements import RATIO_SCALE, ZeroReason
from tests.support.scoring import build_key, get_tiny_round, train_tiny_worker

MODES = ("exact", "bounded")


@pytest.fixture
def tiny():
    return get_tiny_round()


def build_honest_updates(tiny, count):
    return [tiny.build_update(*train_tiny_worker(index)) for index in range(count)]


def measure_scores(tiny, updates, mode):
    return [row.score for row in tiny.build_scorer(tiny.build_rules(mode)).measure_updates(updates)]


def test_exact_score_is_the_loss_drop_at_the_scoring_step(tiny):
    difference = dequantize_update(tiny.spec, train_tiny_worker(0)[1])
    moved = tiny.adapter + tiny.reference.beta / RATIO_SCALE * difference
    before, after = (
        tiny.network.compute_loss(point, tiny.batch) for point in (tiny.adapter, moved)
    )
    (score,) = measure_scores(tiny, build_honest_updates(tiny, 1), "exact")
    assert score == pytest.approx(before - after, rel=1e-4)


def test_bounded_scores_follow_exact_scores(tiny):
    updates = build_honest_updates(tiny, 24)
    exact, bounded = (measure_scores(tiny, updates, mode) for mode in MODES)
    assert np.corrcoef(np.argsort([exact, bounded]).argsort())[0, 1] >= 0.9
    assert bounded == pytest.approx(exact, rel=0.25)


@pytest.mark.parametrize("update_count", [1, 84, 350, 1750])
@pytest.mark.parametrize("mode", MODES)
def test_honest_and_slow_workers_are_paid(tiny, mode, update_count):
    key = build_key("slow")
    slow_update = tiny.build_update(key, *tiny.train_shard(key, should_stop=lambda: True))
    assert slow_update[1] == tiny.spec.training_batch_size
    updates = [*build_honest_updates(tiny, 8), slow_update]
    assert tiny.judge_updates(updates, mode, update_count) == [None] * 9


def test_noise_with_a_valid_proof_earns_nothing(tiny):
    key, values, proof = train_tiny_worker(0)
    rng = np.random.default_rng(0)
    row_lengths = [tensor.shape[1] for tensor in tiny.spec.layout for _ in range(tensor.shape[0])]
    vectors = [0 * values, -values]
    for _ in range(100):
        signs = rng.choice(np.int16([-1, 1]), len(values))
        vectors.append(values * signs)
        vectors.append(values * signs[: len(row_lengths)].repeat(row_lengths))
        vectors.append(signs * np.int16(10_000) * (rng.random(len(values)) < 0.001))
    reasons = tiny.judge_updates([tiny.build_update(key, vector, proof) for vector in vectors])
    assert set(reasons) == {ZeroReason.NOT_SIGNIFICANT}


@pytest.mark.parametrize("mode", MODES)
def test_update_that_overshoots_along_the_gradient_earns_nothing(tiny, mode):
    key, _, proof = train_tiny_worker(0)
    gradient = tiny.network.compute_gradient(tiny.adapter, tiny.get_shard(key))
    reference = msgspec.structs.replace(
        tiny.reference, max_update_norm=4 * tiny.reference.max_update_norm
    )
    values = quantize_update(tiny.spec, -1e6 * gradient, reference.max_update_norm)
    reasons = dataclasses.replace(tiny, reference=reference).judge_updates(
        [tiny.build_update(key, values, proof)], mode
    )
    assert reasons == [ZeroReason.DIVERGENCE_TOO_LARGE]


def test_bad_files_get_a_reason_and_cost_no_model_pass(tiny):
    key, values, proof = train_tiny_worker(0)
    _, count, nonce, data = tiny.build_update(key, values, proof)
    updates = [
        (key, count, nonce, bad) for bad in (b"", data[:-1], data + b"0", b"\xff" * len(data))
    ]
    updates += [(key, bad_count, nonce, data) for bad_count in (0, count - 1, 2**53)]
    updates.append(tiny.build_update(key, np.full_like(values, -32768), proof))
    start_count = tiny.network.token_count
    assert tiny.judge_updates(updates) == [ZeroReason.MALFORMED] * 7 + [ZeroReason.NORM_TOO_LARGE]
    assert tiny.network.token_count - start_count == tiny.build_rules().shared_token_count


def test_non_finite_and_huge_effects_give_one_measurement(tiny):
    rules = tiny.build_rules()
    cases = [(np.nan, np.nan), (np.inf, 0.001), (0.01, np.inf), (5.0, 1e3), (-5.0, 1e30)]
    (measurement,) = {
        build_measurement(rules, 1000, Effect(score, 0.01, 50, divergence), 1.0)
        for score, divergence in cases
    }
    assert judge_update(rules, measurement, 64, False) == (0, ZeroReason.DIVERGENCE_TOO_LARGE)


@pytest.mark.parametrize("mode", MODES)
def test_measurement_does_not_depend_on_other_updates(tiny, mode):
    updates, rules = build_honest_updates(tiny, 6), tiny.build_rules(mode)
    member = tiny.build_scorer(rules)
    member.prepare_challenges([update[:3] for update in updates])
    assert (
        tiny.build_scorer(rules).measure_updates(updates[5:]) == member.measure_updates(updates)[5:]
    )


def count_evaluations(tiny, mode, update_count):
    """Count tokens inside the model, independently of `Network.token_count`."""
    token_counts = []

    def count_tokens(_module, _inputs, outputs):
        token_count = outputs.shape[:2].numel()
        token_counts.append(token_count)
        if outputs.requires_grad:
            outputs.register_hook(lambda _: token_counts.append(2 * token_count))

    _, count, nonce, data = tiny.build_update(*train_tiny_worker(0))
    updates = [(build_key(index), count, nonce, data) for index in range(update_count)]
    rules, start_count = tiny.build_rules(mode, update_count), tiny.network.token_count
    with tiny.network.model.model.norm.register_forward_hook(count_tokens):
        scorer = tiny.build_scorer(rules)
        scorer.prepare_challenges([update[:3] for update in updates])
        assert all(row.score > 0 for row in scorer.measure_updates(updates))
    per_update = rules.tokens_per_update + rules.challenge_tokens_per_update
    assert sum(token_counts) == tiny.network.token_count - start_count
    assert sum(token_counts) == rules.shared_token_count + update_count * per_update
    return sum(token_counts) / tiny.spec.batch_token_count


def is_flat(evaluation_counts):
    return max(evaluation_counts) <= min(45, 1.15 * min(evaluation_counts))


def test_bounded_evaluations_are_flat_from_12_to_250_workers_per_validator(tiny):
    assert is_flat([count_evaluations(tiny, "bounded", 7 * count) for count in (12, 50, 250)])


def test_exact_evaluations_are_not_flat(tiny):
    counts = [count_evaluations(tiny, "exact", 7 * count) for count in (12, 25)]
    assert not is_flat(counts)
    assert counts[1] > 1.25 * counts[0] > 64


def test_low_cap_on_credit_does_not_zero_an_update_with_a_large_gain(tiny):
    reference, rules = tiny.reference, tiny.build_rules("bounded", 350)
    rules = msgspec.structs.replace(rules, max_credit=reference.score)  # max_score_percent = 100
    gain, divergence = 3.9 * reference.gain / 1e9, reference.divergence / 1e9
    beta = rules.beta / RATIO_SCALE
    effect = Effect(beta * gain - beta**2 * divergence, gain, 50, divergence)
    measurement = build_measurement(rules, rules.max_update_norm, effect, 1.0)
    verdict = judge_update(rules, measurement, rules.shard_sequence_count, False)
    assert verdict == (reference.score, None)


def test_slice_contains_a_token_that_few_sequences_have():
    batch = np.random.default_rng(0).integers(20, size=(64, 128), dtype=np.int32)
    batch[:3, 100] = 99
    assert all(99 in draw_slice(batch, build_key(index), 2, 128) for index in range(20))


def test_first_half_of_the_slice_has_the_token_frequencies_of_the_batch():
    rng = np.random.default_rng(0)
    shares = np.linspace(0, 1, 64)[:, None]  # of token 0 in each sequence
    batch = (rng.integers(1, 20, (64, 128)) * (rng.random((64, 128)) > shares)).astype(np.int32)
    slices = [draw_slice(batch, build_key(index), 4, 128)[:2] for index in range(20)]
    random_slices = [rng.permutation(batch)[:2] for _ in slices]
    typical_error, random_error = (
        np.mean([abs(np.mean(tokens == 0) - np.mean(batch == 0)) for tokens in group])
        for group in (slices, random_slices)
    )
    assert typical_error < random_error / 3
    assert len({tokens.tobytes() for tokens in slices}) >= 15


@pytest.mark.parametrize("shape", [(1, 2), (3, 5), (2, 13)])
def test_slice_can_be_as_large_as_an_oddly_shaped_batch(shape):
    assert draw_slice(np.ones(shape, np.int32), build_key(0), *shape).shape == shape
