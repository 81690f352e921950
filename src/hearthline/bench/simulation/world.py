"""A synthetic pool without a model: the entries that its nodes would log, and the right answers.

The state machine checks no signature and reads no update bytes, so neither exists here. An
update is its measurement and its checksum, and a sum's digest is its checksum.
"""

import random

from hearthline.bench.coalition.knowledge import build_typical_measurement
from hearthline.protocol import entries
from hearthline.protocol.arithmetic.merge import CHECKSUM_MODULUS, combine_checksums
from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.committees.tasks import EvaluationTask, StepTask, SumTask
from hearthline.protocol.crypto import BodyT, PublicKey, Signed, expand_seed, hash_tagged
from hearthline.protocol.genesis import (
    BlobRef,
    DataSegment,
    Genesis,
    ModelSpec,
    StorageNode,
    TensorSpec,
)
from hearthline.protocol.messages import (
    Commit,
    Report,
    Reveal,
    SumClaim,
    compute_commitment,
    encode_rows,
)
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import ModelRecipe, RoundOpening
from hearthline.protocol.scoring.duplicates import SKETCH_SIZE
from hearthline.protocol.scoring.measurements import Measurement, ScoringRules
from hearthline.protocol.scoring.reference import build_reference
from hearthline.protocol.scoring.rules import LOSS_TOLERANCE

STORAGE_NODES = tuple(StorageNode(f"storage-{index}", "") for index in range(3))
BEST_STEP = 1500
_UNUSED_BLOB = BlobRef("0" * 64, 0)
SPEC = ModelSpec(
    name="simulated",
    base_files={},
    rank=1,
    alpha=1,
    target_modules=(),
    layout=(TensorSpec("adapter", (2**20,)),),
    scale_exponent=20,
    sequence_length=128,
    batch_sequence_count=64,
    shard_sequence_count=64,
    training_batch_size=8,
    learning_rate=0.001,
)
UPDATE_SIZE = build_update_header(SPEC, SPEC.shard_sequence_count)[1]


def build_keys(role: str, count: int) -> list[PublicKey]:
    """Return `count` distinct keys, sorted."""
    return sorted(hash_tagged("simulated-key", role, index) for index in range(count))


def build_genesis(validator_count: int, parameters: Parameters, batch_count: int = 1000) -> Genesis:
    """Return the genesis record of a pool with `validator_count` staked validators."""
    return Genesis(
        pool_key="0" * 64,
        model=SPEC,
        initial_model=_UNUSED_BLOB,
        data=DataSegment(_UNUSED_BLOB, 1000, "0" * 64, "0" * 64, batch_count),
        evaluation_set=_UNUSED_BLOB,
        self_test=(),
        reference=build_reference(
            gain=40_000_000, divergence=20_000_000, max_update_norm=10**6, rounding_error=300
        ),
        parameters=parameters,
        stakes=dict.fromkeys(build_keys("validator", validator_count), parameters.minimum_stake),
    )


def wrap_message(key: PublicKey, body: BodyT) -> Signed[BodyT]:
    """Return `body` as a message from `key` whose signature a coordinator has accepted."""
    return Signed(body, key, "0" * 128)


def get_checksum(digest: str) -> int:
    """Return the checksum of the simulated blob `digest`."""
    return int(digest, 16) % CHECKSUM_MODULUS


def build_messages(
    pool_id: str, opening: RoundOpening, worker: PublicKey, content: str = "update"
) -> tuple[Commit, Reveal]:
    """Return the matching commit and reveal of `worker`, for an update named `content`."""
    number, digest = opening.round_number, hash_tagged(content, opening.shard_seed, worker)
    reveal = Reveal(number, digest, UPDATE_SIZE, "0" * 64)
    commitment = compute_commitment(pool_id, opening.model.digest, worker, reveal)
    return Commit(number, commitment, SPEC.shard_sequence_count, 0, 0), reveal


def build_reveal_entry(message: Signed[Reveal], arrival_ms: int) -> entries.RevealEntry:
    """Return the entry with which a storage node logs `message`."""
    digest, holders = message.body.digest, tuple(node.name for node in STORAGE_NODES)
    sketch = expand_seed(digest, SKETCH_SIZE)
    return entries.RevealEntry(message, arrival_ms, holders, get_checksum(digest), sketch)


def build_submission(
    pool_id: str, opening: RoundOpening, worker: PublicKey, arrival_ms: int = 0
) -> tuple[entries.CommitEntry, entries.RevealEntry]:
    """Return the entries of the commit and the reveal of `worker`."""
    commit, reveal = build_messages(pool_id, opening, worker)
    return (
        entries.CommitEntry(wrap_message(worker, commit)),
        build_reveal_entry(wrap_message(worker, reveal), arrival_ms),
    )


def compute_true_measurement(
    opening: RoundOpening, rules: ScoringRules, digest: str
) -> Measurement:
    """Return the right measurement of update `digest`. About one update in six earns nothing."""
    typical = build_typical_measurement(opening.reference, rules)
    factor = int(digest[:2], 16) - 30
    return typical._replace(score=typical.score * factor // 128, gain=typical.gain * factor // 128)


def add_rounding_error(row: Measurement, rules: ScoringRules, rng: random.Random) -> Measurement:
    """Perturb `row` by the largest spread allowed between honest validators."""
    return row._replace(score=row.score + int(rng.uniform(-1, 1) * rules.tolerance.score / 32))


def compute_step_loss(step: int) -> int:
    """Return the loss on the whole step batch after `step`; it is lowest at BEST_STEP."""
    return 2 * 10**9 + abs(step - BEST_STEP) * LOSS_TOLERANCE + step * LOSS_TOLERANCE // 100


def compute_true_loss(task: StepTask | EvaluationTask) -> int:
    """Return the right answer to `task`. The parts of the step batch have different losses."""
    if isinstance(task, EvaluationTask):
        return compute_step_loss(0)
    return compute_step_loss(task.step) + (2 * task.part_index + 1 - task.part_count) * 10**8


def build_report(
    key: PublicKey, round_number: int, task_id: int, rows: list[tuple[int, ...]]
) -> entries.ReportEntry:
    """Return the entry of a report of `rows`."""
    return entries.ReportEntry(
        wrap_message(key, Report(round_number, task_id, encode_rows(rows), 0))
    )


def build_sum(key: PublicKey, round_number: int, task: SumTask, error: int = 0) -> entries.SumEntry:
    """Return the entry of the answer to `task`, which is wrong unless `error` is 0."""
    checksums = [get_checksum(blob.digest) for blob in task.inputs]
    checksum = combine_checksums([*zip(checksums, task.weights, strict=True), (error, 1)])
    holders = (STORAGE_NODES[task.task_id % len(STORAGE_NODES)].name,)
    blob = BlobRef(f"{checksum:064x}", UPDATE_SIZE * (1 if task.divisor else 2), holders)
    claim = SumClaim(round_number, task.task_id, blob.digest, blob.size, task.divisor)
    sketch = expand_seed(blob.digest, SKETCH_SIZE) if task.divisor else b""
    return entries.SumEntry(wrap_message(key, claim), blob, checksum, sketch)


def build_model(round_number: int, recipe: ModelRecipe) -> entries.ModelEntry:
    """Return the entry of the model that storage nodes build from `recipe`."""
    inputs = (recipe.mean.digest, recipe.velocity, recipe.momentum)
    model = BlobRef(hash_tagged("model", recipe.model.digest, recipe.step, inputs), 2 * UPDATE_SIZE)
    if not recipe.momentum:
        return entries.ModelEntry(round_number, recipe, model)
    velocity = BlobRef(hash_tagged("velocity", inputs), 2 * UPDATE_SIZE)
    sketches = tuple(expand_seed(blob.digest, SKETCH_SIZE) for blob in (model, velocity))
    return entries.ModelEntry(round_number, recipe, model, velocity, sketches)
