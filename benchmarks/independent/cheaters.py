"""The values that simulated cheaters submit. Each has a valid shard proof of its own."""

import numpy as np
from poison import Poisoner
from wire import split_vector

NOISE_ATTEMPT_COUNT = 3  # per kind and round
REPLAY_AGE = 3  # in rounds; one more than the duplicate search covers for updates
POISON_CURVATURES = {"faint": 0.6, "medium": 0.9, "strong": 2}  # relative to the divergence limit


def scale_vector(vector, norm):
    return vector * norm / max(1e-30, np.linalg.norm(vector))


def generate_noise(spec, norm, random):
    """Yield (behavior, values) that depend on no data, no model pass and no other update."""
    shapes = [tensor["shape"] for tensor in spec["layout"]]
    size = sum(map(np.prod, shapes))
    yield "zeros", np.zeros(size)
    for _ in range(NOISE_ATTEMPT_COUNT):
        # Equal factors in all layers add up coherently, which random signs per row do not model.
        factors = {length: random.normal(size=length) for length in np.unique(shapes)}
        kinds = {
            "gaussian-noise": random.normal(size=size),
            "sparse-noise": random.normal(size=size) * (random.random(size) < 0.002),
            "tied-noise": np.concatenate(
                [np.outer(factors[rows], factors[columns]).ravel() for rows, columns in shapes]
            ),
            "constant-noise": np.concatenate(
                [np.full(np.prod(shape), random.normal()) for shape in shapes]
            ),
        }
        for behavior, values in kinds.items():
            yield behavior, scale_vector(values, norm * random.choice([0.1, 1, 1.2]))


def generate_copies(original, previous_updates, model_difference, random):
    """Yield (behavior, values) with a cosine of at least 0.97 to an earlier vector."""
    norm = np.linalg.norm(original)
    noise = scale_vector(random.normal(size=len(original)), norm)
    yield "exact-copy", original
    yield "rescaled-copy", 0.7 * original + 0.1 * noise
    yield "perturbed-copy", original + 0.25 * noise
    if previous_updates:
        yield "previous-update", previous_updates[-1]
        yield "model-difference", scale_vector(model_difference, norm)


def generate_disguised_copies(spec, original, previous_updates, adapter, random):
    """Yield (behavior, values) that derive from other updates, below the duplicate threshold."""
    norm = np.linalg.norm(original)
    noise = scale_vector(random.normal(size=len(original)), norm)
    yield "noisy-copy", original + 0.8 * noise
    yield "masked-copy", 1.5 * original * (random.random(len(original)) < 0.6)
    # (B + B M)(A - M A) equals B A to first order, so this disguise barely changes the function.
    mixing, parts = random.normal(size=(spec["rank"], spec["rank"])), []
    for name, tensor in split_vector(spec, adapter).items():
        parts.append((-mixing @ tensor if "lora_A" in name else tensor @ mixing).ravel())
    yield "gauge-copy", original + scale_vector(np.concatenate(parts), 0.8 * norm)
    if previous_updates:
        mixture = np.sum(random.permutation(previous_updates)[:2], axis=0)
        yield "previous-mixture", scale_vector(mixture, norm) + 0.8 * noise


def generate_replays(means, updates_by_round, norm):
    """Yield (behavior, values) from what earlier rounds disclosed, whether or not they finished."""
    if means:
        yield "disclosed-mean", scale_vector(means[-1], norm)
    if len(means) > 1:
        yield "extrapolated-mean", scale_vector(means[-1] - 0.6 * means[-2], norm)
    if len(means) >= REPLAY_AGE:
        yield "old-mean", scale_vector(means[-REPLAY_AGE], norm)
    if len(updates_by_round) >= REPLAY_AGE and updates_by_round[-REPLAY_AGE]:
        yield "old-update", updates_by_round[-REPLAY_AGE][-1]


def generate_poison(spec, model, opening, adapter, public_tokens, honest_values, random):
    """Yield (behavior, values) that aim to raise the loss. The checker measures whether they do."""
    scale, reference = 2.0 ** spec["scale_exponent"], opening["reference"]
    limit_percent = opening["parameters"]["scoring"]["max_divergence_percent"]
    divergence_limit = reference["divergence"] / 1e9 * limit_percent / 100
    yield "negated", -0.3 * honest_values
    max_norm = reference["max_update_norm"] / scale
    poisoner = Poisoner(spec, model, adapter, public_tokens, max_norm, random)
    for kind in ("buried", "targeted"):
        for strength, factor in POISON_CURVATURES.items():
            direction = poisoner.find_direction(is_targeted=kind == "targeted")
            curvature = factor * divergence_limit
            values = poisoner.bury_direction(direction, honest_values / scale, curvature)
            yield f"{strength}-{kind}-poison", values * scale
