"""The known answer with which a machine proves that it reproduces the pool's training."""

import math

import numpy as np
import torch
import transformers
from msgspec.structs import replace

from hearthline.model.adapter import Adapter
from hearthline.model.network import Network
from hearthline.model.training import UPDATE_RMS_UNITS, ProcedureTrainer
from hearthline.protocol.arithmetic.sketch import SKETCH_SIZE, compute_sketch, is_sketch_close
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.tokens import Tokens
from hearthline.protocol.training.procedure import ReplayTest, TrainingProcedure

TOLERANCE_SHARE = 0.15  # of `audit_tolerance`; the rest is for other shards, models and auditors
_SEQUENCE_COUNT = 12
_BATCH_SIZE = 4
_SEED = hash_tagged("replay-test")


def _describe_environment(network: Network) -> str:
    return (
        f"torch {torch.__version__}, transformers {transformers.__version__}, device "
        f"{network.device} and {torch.backends.cpu.get_cpu_capability()} CPU kernels"
    )


def _compute_answer(
    network: Network, procedure: TrainingProcedure, adapter: Adapter, tokens: Tokens
) -> bytes:
    rows = np.resize(tokens, (2 * procedure.shard_sequence_count, tokens.shape[1]))
    public_tokens, shard = np.split(rows, 2)
    update = ProcedureTrainer(network, procedure, adapter, public_tokens).train_shard(shard)
    return compute_sketch(_SEED, update.values) + compute_sketch(_SEED, update.state)


def build_replay_test(
    network: Network, procedure: TrainingProcedure, adapter: Adapter, tokens: Tokens
) -> ReplayTest:
    """Run a short form of `procedure` on the initial `adapter` and the evaluation `tokens`."""
    update_rms = procedure.learning_rate * math.sqrt(_SEQUENCE_COUNT / _BATCH_SIZE)
    procedure = replace(
        procedure,
        shard_sequence_count=_SEQUENCE_COUNT,
        training_batch_size=_BATCH_SIZE,
        update_scale=UPDATE_RMS_UNITS * 2.0**-network.spec.scale_exponent / update_rms,
    )
    answer = _compute_answer(network, procedure, adapter, tokens)
    return ReplayTest(
        procedure=procedure, sketch=answer, environment=_describe_environment(network)
    )


def check_replay_test(
    network: Network, test: ReplayTest, adapter: Adapter, tokens: Tokens, tolerance: float
) -> bool:
    """Return whether `network` reproduces `test` exactly; raise if it is not even close.

    `tolerance` is the pool's `audit_tolerance`.
    """
    answer = _compute_answer(network, test.procedure, adapter, tokens)
    for part in (slice(SKETCH_SIZE), slice(SKETCH_SIZE, None)):
        if not is_sketch_close(answer[part], test.sketch[part], TOLERANCE_SHARE * tolerance):
            raise HearthlineError(
                f"this machine does not reproduce the pool's training within "
                f"{TOLERANCE_SHARE * tolerance:g}, so it would fail audits. It has "
                f"{_describe_environment(network)}; the pool was calibrated with "
                f"{test.environment}. Use the same, leave ATEN_CPU_CAPABILITY, ONEDNN_MAX_CPU_ISA "
                "and MKL_CBWR unset, keep torch's global settings at their defaults, and import "
                "hearthline.model before the first torch operation"
            )
    return answer == test.sketch
