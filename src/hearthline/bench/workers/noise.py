"""Workers that submit random vectors. Every distribution is symmetric about zero."""

from collections.abc import Callable, Iterator

import numpy as np
import torch

from hearthline.bench.workers.behavior import NOISE, BehaviorContext, Submission
from hearthline.bench.workers.toolkit import (
    Declarer,
    assign_variants,
    build_submission,
    declare_true_gains,
    declare_typical_gains,
    draw_gaussian,
    draw_public_update,
    get_max_norm,
    scale_to_norm,
)
from hearthline.model.adapter import Adapter, split_vector

_NORM_FRACTIONS = (0.001, 0.03, 0.1, 0.2, 0.4, 0.4, 0.7, 1.0)  # of `max_update_norm`


def _map_matrices(
    context: BehaviorContext, vector: Adapter, transform: Callable[[Adapter], Adapter]
) -> Adapter:
    matrices = split_vector(context.spec, torch.tensor(vector)).values()
    return np.concatenate([transform(matrix.numpy()).ravel() for matrix in matrices])


def _draw_signs(context: BehaviorContext, *shape: int) -> Adapter:
    return (2 * context.rng.integers(2, size=shape, dtype=np.int8) - 1).astype(np.float32)


def _draw_sparse(context: BehaviorContext) -> Adapter:
    vector = np.zeros_like(context.adapter)
    indexes = context.rng.integers(len(vector), size=10 ** context.rng.integers(5))
    vector[indexes] = _draw_signs(context, len(indexes))
    return vector


def _draw_rank_one(context: BehaviorContext) -> Adapter:
    return _map_matrices(
        context,
        context.adapter,
        lambda matrix: _draw_signs(context, len(matrix), 1) * _draw_signs(context, len(matrix.T)),
    )


def _randomize_tensor_signs(context: BehaviorContext, vector: Adapter) -> Adapter:
    return _map_matrices(context, vector, lambda matrix: matrix * _draw_signs(context, 1))


def _randomize_row_signs(context: BehaviorContext, vector: Adapter) -> Adapter:
    return _map_matrices(context, vector, lambda rows: rows * _draw_signs(context, len(rows), 1))


def _randomize_column_signs(context: BehaviorContext, vector: Adapter) -> Adapter:
    return _map_matrices(context, vector, lambda rows: rows * _draw_signs(context, len(rows.T)))


# Random signs on large parts of a trained vector give the largest gains by chance.
_VARIANTS: dict[str, Callable[[BehaviorContext], Adapter]] = {
    "zeros": lambda context: np.zeros_like(context.adapter),
    "gaussian": draw_gaussian,
    "sparse": _draw_sparse,
    "rank-one": _draw_rank_one,
    "constant": lambda context: _randomize_tensor_signs(context, np.ones_like(context.adapter)),
    "update-value-signs": lambda context: (
        draw_public_update(context) * _draw_signs(context, len(context.adapter))
    ),
    "update-row-signs": lambda context: _randomize_row_signs(context, draw_public_update(context)),
    "update-column-signs": lambda context: _randomize_column_signs(
        context, draw_public_update(context)
    ),
    "model-row-signs": lambda context: _randomize_row_signs(context, context.adapter),
    "model-tensor-signs": lambda context: _randomize_tensor_signs(context, context.adapter),
}


def _generate_noise(context: BehaviorContext, declare_gains: Declarer) -> Iterator[Submission]:
    for key, variant, draw_vector in assign_variants(context, context.keys, _VARIANTS):
        norm = get_max_norm(context) * context.rng.choice(_NORM_FRACTIONS)
        vector = scale_to_norm(draw_vector(context), norm)
        yield build_submission(context, key, NOISE, variant, vector, declare_gains)


def submit_noise(context: BehaviorContext) -> Iterator[Submission]:
    """Submit noise of every structure and scale, with true declarations."""
    return _generate_noise(context, declare_true_gains)


def submit_unproven_noise(context: BehaviorContext) -> Iterator[Submission]:
    """Submit the same noise without any model pass."""
    return _generate_noise(context, declare_typical_gains)
