"""The known answer with which a machine proves that it reproduces the pool's training."""

from msgspec.structs import replace

from hearthline.model.adapter import Adapter
from hearthline.model.network import Network
from hearthline.model.training import ProcedureTrainer
from hearthline.protocol.arithmetic.sketch import compute_sketch, is_sketch_close
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.tokens import Tokens
from hearthline.protocol.training.procedure import ReplayTest, TrainingProcedure

TOLERANCE_SHARE = 0.25
_SEED = hash_tagged("replay-test")


def _compute_answer(
    network: Network, procedure: TrainingProcedure, adapter: Adapter, tokens: Tokens
) -> bytes:
    shard = tokens[: procedure.shard_sequence_count]
    update = ProcedureTrainer(network, procedure, adapter, shard).train_shard(shard)
    return compute_sketch(_SEED, update.values)


def build_replay_test(
    network: Network, procedure: TrainingProcedure, adapter: Adapter, tokens: Tokens
) -> ReplayTest:
    """Run a short form of `procedure` on the initial `adapter` and the evaluation `tokens`."""
    procedure = replace(procedure, shard_sequence_count=12, training_batch_size=4)
    return ReplayTest(
        procedure=procedure, sketch=_compute_answer(network, procedure, adapter, tokens)
    )


def check_replay_test(
    network: Network, test: ReplayTest, adapter: Adapter, tokens: Tokens, tolerance: float
) -> None:
    """Raise unless `network` reproduces `test`. `tolerance` is the pool's `audit_tolerance`."""
    answer = _compute_answer(network, test.procedure, adapter, tokens)
    if not is_sketch_close(answer, test.sketch, tolerance / 4):
        raise HearthlineError("this machine does not reproduce the pool's training")
