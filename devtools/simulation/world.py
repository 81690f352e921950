"""A synthetic pool without a model: the entries that its nodes would log, and the right answers.

The state machine reads no update bytes, so none exist here. An update's digest determines its
measurement, checksum and sketch, and a sum's digest is its checksum.
"""

import functools
from typing import Literal

import msgspec
from nacl.signing import SigningKey

from hearthline.bench.coalition.view import build_typical_measurement, draw_sketch
from hearthline.protocol import entries
from hearthline.protocol.arithmetic.merge import combine_checksums
from hearthline.protocol.arithmetic.previews import PreviewFormat, compute_preview_size
from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.committees.entries import MeanEntry
from hearthline.protocol.committees.input_digests import compute_mean_digest
from hearthline.protocol.committees.tasks import (
    EvaluationTask,
    MeanInputs,
    StepTask,
    UpdateRevealed,
)
from hearthline.protocol.committees.votes import Row, join_sketches
from hearthline.protocol.crypto import (
    BodyT,
    Digest,
    PublicKey,
    Signed,
    compute_digest,
    derive_signing_key,
    get_public_key,
    hash_tagged,
    sign_message,
)
from hearthline.protocol.genesis import (
    BlobRef,
    Configuration,
    DataSegment,
    Genesis,
    ModelSpec,
    StorageNode,
    TensorSpec,
)
from hearthline.protocol.messages import Commit, Reservation, Reveal, compute_commitment
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import build_initial_state
from hearthline.protocol.records import ModelBuildInputs, RoundOpening
from hearthline.protocol.rounds.admission import solve_ticket
from hearthline.protocol.rounds.round import build_opening
from hearthline.protocol.scoring.measurements import Measurement, Reference, RowCheck, ScoringRules
from hearthline.protocol.scoring.rules import LOSS_TOLERANCE
from hearthline.protocol.training.procedure import ReplayTest, ScheduleState
from hearthline.protocol.training.schedule import compute_procedure

# A "copy" fails only a replay. Half of the checks of a "false-row" update fail too. A "poison" is a
# copy with the largest gain.
Content = Literal["update", "copy", "false-row", "poison"]

SECRET = bytes(32)
STORAGE_NODES = tuple(StorageNode(f"storage-{index}", "") for index in range(3))
BEST_STEP = 1500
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
)
REFERENCE = Reference(
    max_update_norm=10**6,
    gain=40_000_000,
    divergence=20_000_000,
    excess=40_000_000,  # so the shard test is on, and every update passes it
    rounding_error=300,
)
_UNUSED_BLOB = BlobRef("0" * 64, 0)
_FALSE_ROW_SUFFIX = "f" * 16  # of the digest
_signing_keys: dict[PublicKey, SigningKey] = {}


@functools.cache
def _derive_key(role: str, index: int) -> PublicKey:
    signing_key = SigningKey(bytes.fromhex(hash_tagged("simulated-key", role, index)))
    _signing_keys[get_public_key(signing_key)] = signing_key
    return get_public_key(signing_key)


def build_keys(role: str, count: int) -> list[PublicKey]:
    """Return `count` distinct keys, sorted."""
    return sorted(_derive_key(role, index) for index in range(count))


def get_signing_key(key: PublicKey) -> SigningKey:
    """Return the private key of a key from `build_keys`."""
    return _signing_keys[key]


def sign_body(pool_id: Digest, key: PublicKey, body: BodyT) -> Signed[BodyT]:
    """Return `body` with the signature of a key from `build_keys`."""
    return sign_message(_signing_keys[key], pool_id, body)


def wrap_message(key: PublicKey, body: BodyT) -> Signed[BodyT]:
    """Return `body` as a message from `key` whose signature a coordinator has accepted."""
    return Signed(body, key, "0" * 128)


def build_genesis(
    validator_count: int,
    parameters: Parameters,
    batch_count: int = 100_000,
    *,
    secret: bytes = SECRET,
    spec: ModelSpec = SPEC,
) -> Genesis:
    """Return the genesis record of a pool with `validator_count` staked validators."""
    procedure = compute_procedure(parameters, ScheduleState())
    return Genesis(
        pool_key=get_public_key(derive_signing_key(secret)),
        model=spec,
        initial_model=_UNUSED_BLOB,
        data=DataSegment(_UNUSED_BLOB, 1000, "0" * 64, "0" * 64, batch_count),
        evaluation_set=_UNUSED_BLOB,
        stakes=dict.fromkeys(build_keys("validator", validator_count), parameters.minimum_stake),
        configuration=Configuration(
            parameters=parameters,
            reference=REFERENCE,
            self_test=(),
            replay_test=ReplayTest(procedure=procedure, sketch=b""),
        ),
    )


def build_first_opening(
    validator_count: int, parameters: Parameters, spec: ModelSpec = SPEC
) -> RoundOpening:
    """Return the opening of round 1 of a pool from `build_genesis`."""
    genesis = build_genesis(validator_count, parameters)
    assert genesis.configuration is not None
    return build_opening(
        spec, build_initial_state(genesis, "0" * 64, genesis.configuration), "0" * 64
    )


def encode_genesis(genesis: Genesis) -> bytes:
    """Return the content of genesis.json."""
    return msgspec.json.encode(genesis)


def get_checksum(digest: Digest) -> int:
    """Return the checksum of the simulated blob `digest`."""
    return combine_checksums([(int(digest, 16), 1)])


def compute_update_digest(
    round_number: int, worker: PublicKey, content: Content = "update"
) -> Digest:
    """Return the digest of the update of `worker`."""
    digest = hash_tagged(content, round_number, worker)
    digest = "ff" + digest[2:] if content == "poison" else digest
    return digest[:48] + _FALSE_ROW_SUFFIX if content == "false-row" else digest


def compute_update_sketch(digest: Digest) -> bytes:
    """Return the sketch that storage computes of update `digest`."""
    return draw_sketch(digest, "values")


def build_reservation(
    pool_id: Digest, opening: RoundOpening, worker: PublicKey
) -> entries.ReservationEntry:
    """Return the entry of a valid ticket of `worker`."""
    nonce = solve_ticket(opening.public_seed, worker, opening.ticket_bits)
    return entries.ReservationEntry(
        sign_body(pool_id, worker, Reservation(opening.round_number, nonce))
    )


def build_messages(
    pool_id: Digest,
    opening: RoundOpening,
    worker: PublicKey,
    content: Content = "update",
    spec: ModelSpec = SPEC,
    sequence_count: int | None = None,
) -> tuple[Commit, Reveal]:
    """Return the matching commit and reveal of `worker`, by default for the whole shard."""
    number, count = opening.round_number, sequence_count or opening.procedure.shard_sequence_count
    digest = compute_update_digest(number, worker, content)
    gains_digest = compute_digest(bytes(4 * min(count, 2**16)))  # zeros; tests use huge counts
    reveal = Reveal(number, digest, build_update_header(spec, count)[1], "0" * 64, gains_digest)
    commitment = compute_commitment(pool_id, opening.model.digest, worker, reveal)
    return Commit(number, commitment, count, gains_digest), reveal


def build_reveal_entry(message: Signed[Reveal], arrival_ms: int) -> entries.RevealEntry:
    """Return the entry with which a storage node logs `message`."""
    digest, holders = message.body.digest, tuple(node.name for node in STORAGE_NODES)
    sketch = compute_update_sketch(digest)
    return entries.RevealEntry(message, arrival_ms, holders, get_checksum(digest), sketch)


def add_preview(
    spec: ModelSpec, preview_format: PreviewFormat, entry: entries.RevealEntry
) -> entries.RevealEntry:
    """Return `entry` as storage logs it with a preview."""
    digest = hash_tagged("preview", entry.message.body.digest)
    size = compute_preview_size(preview_format, spec.value_count, 1)
    return msgspec.structs.replace(entry, preview=BlobRef(digest, size, entry.holders))


def build_submission(
    pool_id: Digest,
    opening: RoundOpening,
    worker: PublicKey,
    arrival_ms: int = 0,
    content: Content = "update",
    spec: ModelSpec = SPEC,
    sequence_count: int | None = None,
) -> tuple[entries.CommitEntry, entries.RevealEntry]:
    """Return the entries of the commit and the reveal of `worker`, which needs a slot."""
    commit, reveal = build_messages(pool_id, opening, worker, content, spec, sequence_count)
    return (
        entries.CommitEntry(sign_body(pool_id, worker, commit)),
        build_reveal_entry(sign_body(pool_id, worker, reveal), arrival_ms),
    )


def compute_true_measurement(digest: Digest) -> Measurement:
    """Return the right measurement of update `digest`. About one in five has no gain."""
    factor = int(digest[:2], 16) - 30
    factor = factor if factor > 24 else -abs(factor)  # every positive gain is paid
    return build_typical_measurement(REFERENCE)._replace(gain=REFERENCE.gain * factor // 128)


def has_false_rows(digest: Digest) -> bool:
    """Return whether a row check of update `digest` can fail."""
    return digest.endswith(_FALSE_ROW_SUFFIX)


def compute_true_row_check(rules: ScoringRules, update: UpdateRevealed) -> RowCheck:
    """Return the right row check of `update` under its seed."""
    if not update.has_row_check:
        return RowCheck()
    value = int(update.check_seed[:4], 16)
    is_false = has_false_rows(update.blob.digest) and value % 2
    error = rules.max_row_error + 100 * rules.row_tolerance.error if is_false else 0
    return RowCheck(error, (value % 1000 + 100) * (rules.row_tolerance.witness + 1))


def compute_true_replay(round_number: int, worker: PublicKey, state_seed: str | None = None) -> Row:
    """Return the right answer to the audit of `worker`'s shard."""
    digest = compute_update_digest(round_number, worker)
    return join_sketches(compute_update_sketch(digest), draw_sketch(digest, state_seed or "state"))


def compute_step_loss(step: int) -> int:
    """Return the loss on the whole step batch after `step`; it is lowest at BEST_STEP."""
    return 2 * 10**9 + abs(step - BEST_STEP) * LOSS_TOLERANCE + step * LOSS_TOLERANCE // 100


def compute_true_loss(task: StepTask | EvaluationTask) -> int:
    """Return the right answer to `task`. The parts of the step batch have different losses."""
    if isinstance(task, EvaluationTask):
        return compute_step_loss(0)
    return compute_step_loss(task.step) + (2 * task.part_index + 1 - task.part_count) * 10**8


def build_mean(round_number: int, inputs: MeanInputs, holder: str = "storage-0") -> MeanEntry:
    """Return the entry of the mean that storage node `holder` derives from `inputs`."""
    checksum = combine_checksums((get_checksum(item.blob.digest), 1) for item in inputs.sums)
    size = 2 * max(item.start + item.value_count for item in inputs.sums)
    mean = BlobRef(f"{checksum:064x}", size, (holder,))
    return MeanEntry(round_number, compute_mean_digest(inputs), mean)


def build_model(round_number: int, recipe: ModelBuildInputs) -> entries.ModelEntry:
    """Return the entry of the model that storage nodes build from `recipe`."""
    inputs, size = (recipe.mean.digest, recipe.velocity, recipe.momentum), 4 * SPEC.value_count
    model = BlobRef(hash_tagged("model", recipe.model.digest, recipe.step, inputs), size)
    velocity = BlobRef(hash_tagged("velocity", inputs), size) if recipe.momentum else None
    return entries.ModelEntry(round_number, recipe, model, velocity)
