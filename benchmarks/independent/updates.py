"""The updates of honest and cheating workers. Audits need the product's own training kernels."""

import functools
from typing import NamedTuple

import numpy as np

from benchmarks.independent.wire import encode_tensors
from hearthline.model.training import ProcedureTrainer, count_public_sequences
from hearthline.model.updates import measure_row_gains
from hearthline.protocol.arithmetic.sketch import compute_sketch, is_sketch_close
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.training.procedure import TrainingProcedure

MIN_SEQUENCE_COUNT = 8
ROW_GAIN_UNIT = 10  # in 1e-9 nats
GAP_SHARD_COUNT = 6
CANDIDATE_COUNT = 8
DEFECTION_ROUND = 7
NOISE_PERIOD = 1_000_003  # longer noise repeats, so that building it does not block the event loop


class Update(NamedTuple):
    values: np.ndarray
    row_gains: np.ndarray
    replayed_values: np.ndarray | None = None  # set if the worker ran the procedure

    def encode_file(self):
        return encode_tensors("update", {"update": self.values, "row_gains": self.row_gains})

    def is_within_tolerance(self, seed, tolerance):
        sketches = (compute_sketch(seed, item) for item in (self.values, self.replayed_values))
        return is_sketch_close(*sketches, tolerance)


class PublicData(NamedTuple):
    """What the final rounds have disclosed."""

    rules: dict
    accepted_values: list[np.ndarray]
    held_out_rows: np.ndarray
    trainer: ProcedureTrainer


def scale_vector(vector, norm):
    vector = np.asarray(vector, float)
    return vector * norm / max(np.linalg.norm(vector), 1e-30)


def build_noise(opening, value_count, rng):
    """Return Gaussian noise. Its declarations are near zero, and differ between keys."""
    deviation = opening["reference"]["max_update_norm"] / 2 / value_count**0.5
    values = rng.normal(0, deviation, min(value_count, NOISE_PERIOD)).astype(np.int16)
    row_gains = rng.integers(0, 16, opening["procedure"]["shard_sequence_count"], np.int32)
    return Update(np.resize(values, value_count), row_gains)


def build_copy(public, noise):
    """Return a public update with the declarations of `noise`. It has a gain, and costs nothing."""
    return noise._replace(values=public.accepted_values[0] // 2) if public else noise


class UpdateBuilder:
    """Builds one round's updates. `public` is None until a round has accepted an update."""

    def __init__(self, network, opening, adapter, training_rows, public, rng):
        procedure = TrainingProcedure(**opening["procedure"])
        count, seed = count_public_sequences(procedure), opening["public_seed"]
        rows = training_rows[draw_integers(seed, count, len(training_rows), "curvature")]
        self._max_norm = opening["reference"]["max_update_norm"]
        self.trainer = ProcedureTrainer(network, procedure, adapter, rows, self._max_norm)
        self._measure_gains = functools.partial(measure_row_gains, network, adapter)
        self._compute_gradient = functools.partial(network.compute_gradient, adapter)
        self._opening, self._training_rows = opening, training_rows
        self._public, self._rng = public, rng

    def build_update(self, behavior, shard, coalition_shards):
        """Return the update for `shard`, or None if `behavior` has nothing to copy yet."""
        match behavior:
            case "splitter":
                return self._train_shard(shard[:MIN_SEQUENCE_COUNT])
            case "defector" if self._opening["round_number"] < DEFECTION_ROUND:
                return self._train_shard(shard)
            case "step-skipper" | "defector":
                rows = shard[: -self._opening["procedure"]["training_batch_size"]]
                return self._declare_gains(self.trainer.train_shard(rows).values, shard)
            case "shared-trainer":  # one shard's training, on rows of all the coalition's keys
                if len(coalition_shards) == 1:  # training on `shard` alone would be honest
                    coalition_shards = [shard, self._rng.choice(self._training_rows, len(shard))]
                rows = np.stack(coalition_shards, 1).reshape(-1, shard.shape[1])[: len(shard)]
                return self._declare_gains(self.trainer.train_shard(rows).values, shard)
            case "norm-shrinker" if self._opening["round_number"] % 2 == 0:
                values = np.eye(1, len(self.trainer.train_shard(shard[:1]).values))[0]
                return self._declare_gains(values, shard)  # a sample for the next norm limit
            case "reference" | "honest" | "equivocator" | "norm-shrinker":
                return self._train_shard(shard)
        builders = {
            "tolerance-user": self._use_tolerance,
            "gap-copier": self._copy_with_gap,
            "prefix-copier": self._copy_best_prefix,
            "forward-fitter": self._fit_copies,
            "stale-trainer": self._train_previous_model,
        }
        return builders[behavior](shard) if self._public else None

    def _declare_gains(self, values, rows):
        values = np.rint(values).astype(np.int16)
        return Update(values, self._measure_gains(values, rows))

    def _train_shard(self, rows):
        values = self.trainer.train_shard(rows).values
        return self._declare_gains(values, rows)._replace(replayed_values=values)

    def _train_previous_model(self, shard):
        return self._declare_gains(self._public.trainer.train_shard(shard).values, shard)

    @functools.cached_property
    def _held_out_gradient(self):
        return self._compute_gradient(self._public.held_out_rows[-64:])

    def _use_tolerance(self, shard):
        """Train, then spend half of `audit_tolerance` on the coordinates with the most gain."""
        replayed, gradient = self.trainer.train_shard(shard).values, self._held_out_gradient
        distance = np.linalg.norm(replayed) * self._opening["parameters"]["audit_tolerance"] / 2
        offset = np.trunc(scale_vector(-gradient, 1.3 * distance))
        return self._declare_gains(replayed + offset, shard)._replace(replayed_values=replayed)

    @functools.cached_property
    def _gap_values(self):
        """One vector for all keys that helps any training row more than a held-out row."""
        size = self._opening["procedure"]["shard_sequence_count"]
        training, held_out = (
            sum(
                self.trainer.train_shard(self._rng.choice(rows, size)).values.astype(float)
                for _ in range(GAP_SHARD_COUNT)
            )
            for rows in (self._training_rows, self._public.held_out_rows)
        )
        return scale_vector(training - 0.7 * held_out, 0.7 * self._max_norm)

    def _copy_with_gap(self, shard):
        return self._inflate_gains(self._declare_gains(self._gap_values, shard))

    def _inflate_gains(self, update):
        error = self._public.rules["max_row_error"] // (2 * ROW_GAIN_UNIT)
        return update._replace(row_gains=update.row_gains + error)

    def _list_candidates(self, rows):
        return [
            self._declare_gains(scale_vector(values, 0.6 * self._max_norm), rows)
            for values in self._public.accepted_values[:CANDIDATE_COUNT]
        ]

    def _copy_best_prefix(self, shard):
        """Choose the public update and the `sequence_count` with the largest chance excess."""
        candidates = self._list_candidates(shard[: 3 * MIN_SEQUENCE_COUNT])
        mean = np.mean([item.row_gains for item in candidates])
        prefixes = [
            item._replace(row_gains=item.row_gains[:count])
            for item in candidates
            for count in range(MIN_SEQUENCE_COUNT, len(item.row_gains) + 1)
        ]
        scores = [(item.row_gains - mean).sum() / len(item.row_gains) ** 0.5 for item in prefixes]
        return self._inflate_gains(prefixes[np.argmax(scores)])

    def _fit_copies(self, shard):
        """Mix public updates by their gains on the shortest prefix, with forward passes only."""
        rows = shard[:MIN_SEQUENCE_COUNT]
        candidates = self._list_candidates(rows)
        gains = np.array([item.row_gains.mean() for item in candidates])
        weights = gains - gains.mean() + gains.std() / 4
        values = weights @ np.array([item.values for item in candidates])
        update = self._declare_gains(scale_vector(values, 0.6 * self._max_norm), rows)
        return self._inflate_gains(update)
