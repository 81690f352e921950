"""A worker's model computations, and the checks that keep it from forfeiting by accident."""

import re
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter
from hearthline.model.network import Network
from hearthline.model.replay_test import TOLERANCE_SHARE, check_replay_test
from hearthline.model.training import RowReader, TrainedUpdate, Trainer, measure_distance
from hearthline.model.updates import build_update_file
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.tokens import Tokens
from hearthline.protocol.training.procedure import ReplayTest
from hearthline.worker.round import TrainingRound


class _TrainingResult(NamedTuple):
    training_round: TrainingRound
    trainer: Trainer
    update: TrainedUpdate


def _check_precision(device: torch.device) -> None:
    """Refuse a setting that a program may change after `check_machine`."""
    backends: Any = torch.backends
    backend = backends.cuda if device.type == "cuda" else backends.mkldnn
    if backend.matmul.fp32_precision not in ("none", "ieee"):
        raise HearthlineError(
            "auditors repeat training in full float32; call "
            'torch.set_float32_matmul_precision("highest"), '
            "and unset TORCH_ALLOW_TF32_CUBLAS_OVERRIDE"
        )


def _get_settings() -> dict[str, object]:
    """Return the process-wide state of torch that can change the result of a pass."""
    backends: Any = torch.backends
    hooks = vars(torch.nn.modules.module).items()
    return {
        "torch.get_default_dtype()": torch.get_default_dtype(),
        "torch.backends.mkldnn.enabled": backends.mkldnn.enabled,
        "fp32_precision": [item.matmul.fp32_precision for item in (backends.mkldnn, backends.cuda)],
        "global module hooks": [
            list(value) for name, value in hooks if re.fullmatch("_global_.*ward.*hooks", name)
        ],
    }


class UpdateBuilder:
    """Trains updates and builds their files. Its methods block, so call them in a thread.

    They exclude each other, because the thread of a cancelled call runs on.
    """

    def __init__(self, network: Network) -> None:
        self._network = network
        self._lock = threading.RLock()
        self._checked_tolerance = float("inf")
        self._checked_settings: dict[str, object] = {}
        self._repeat_check: Callable[[], None] = lambda: None
        self._last_result: _TrainingResult | None = None
        self.is_exact = True  # whether this machine gave the known answer bit for bit

    def needs_machine_check(self, parameters: Parameters) -> bool:
        """Return whether `parameters` demand more than `check_machine` has proved."""
        is_replayed = parameters.training.mode == "replayed"
        return is_replayed and parameters.audit_tolerance < self._checked_tolerance

    def check_machine(
        self, test: ReplayTest, adapter: Adapter, tokens: Tokens, tolerance: float
    ) -> None:
        """Raise unless this machine reproduces the pool's known answer."""
        with self._lock:
            settings = _get_settings()
            self.is_exact = check_replay_test(self._network, test, adapter, tokens, tolerance)
            self._checked_tolerance, self._checked_settings = tolerance, settings
            self._repeat_check = partial(self.check_machine, test, adapter, tokens, tolerance)

    def measure_sequence_time_s(self, adapter: Adapter, tokens: Tokens) -> float:
        """Return the time of one sequence's gradient under the machine's current load."""
        with self._lock:
            rows, start_s = self._network.split_passes(tokens)[0], time.monotonic()
            self._network.compute_gradient(adapter, rows)
        return (time.monotonic() - start_s) / len(rows)

    def train_update(
        self,
        training_round: TrainingRound,
        tokens: Tokens,
        read_rows: RowReader,
        start_steps: Callable[[], Callable[[], bool] | None] = lambda: None,
    ) -> TrainedUpdate:
        """Run the round's procedure on `tokens`.

        `start_steps` is called after the setup, and returns the test for stopping after a step.
        """
        opening = training_round.opening
        is_replayed = opening.procedure.mode == "replayed"

        def finish_step() -> bool:
            changed = [name for name, value in _get_settings().items() if value != settings[name]]
            if changed and is_replayed:
                raise HearthlineError(f"{changed[0]} changed during training, which fails an audit")
            return should_stop is not None and should_stop()

        with self._lock:
            settings = _get_settings()
            if is_replayed:
                _check_precision(self._network.device)
                if settings != self._checked_settings:
                    self._repeat_check()
            trainer = Trainer(self._network, opening, training_round.adapter, read_rows)
            should_stop = start_steps()
            update = trainer.train_shard(tokens, finish_step)
            self._last_result = _TrainingResult(training_round, trainer, update)
        return update._replace(values=update.values.copy())

    def build_file(
        self,
        training_round: TrainingRound,
        values: NDArray[np.int16],
        sequence_count: int,
        read_rows: RowReader,
    ) -> bytes:
        """Return the update file of `values`, or raise if an audit would refuse them."""
        with self._lock:
            tokens, last = training_round.tokens[:sequence_count], self._last_result
            if training_round.opening.procedure.mode == "replayed":
                if not (
                    last
                    and last.training_round is training_round
                    and last.update.sequence_count == sequence_count
                ):
                    self.train_update(training_round, tokens, read_rows)
                if problem := self._find_audit_problem(values):
                    raise HearthlineError(
                        "the update was not submitted, because an audit would forfeit this key's "
                        f"pending pay: {problem}"
                    )
            self._last_result = None
            return build_update_file(self._network, training_round.adapter, values, tokens)

    def _find_audit_problem(self, values: NDArray[np.int16]) -> str | None:
        assert self._last_result is not None
        training_round, trainer, expected = self._last_result
        tolerance = training_round.opening.parameters.audit_tolerance
        distance = measure_distance(values, expected.values)
        if distance > TOLERANCE_SHARE * tolerance:
            return (
                f"its relative distance from the pool's procedure on {expected.sequence_count} "
                f"sequences is {distance:.3g} (maximum {TOLERANCE_SHARE * tolerance:.3g}). "
                "Use worker.train_update; other optimizers need a pool with open training"
            )
        if self.is_exact or trainer.is_result_stable(training_round.tokens, expected, tolerance):
            return None
        return (
            "this machine rounds differently from the auditors, and the round's procedure "
            "amplifies that. Use an x86-64 CPU with the operator's library versions"
        )
