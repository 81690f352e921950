"""Recorded logs, which fix the rules of a protocol version, and the records that they yield.

Run `python -m devtools.recorded_logs` once per protocol version, and never for a released one.
"""

import lzma
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool, start_hostile_round
from devtools.simulation.timing import Timing
from hearthline.protocol import entries
from hearthline.protocol.crypto import Digest, PublicKey, hash_tagged
from hearthline.protocol.errors import Refusal
from hearthline.protocol.genesis import BlobRef, DataSegment, TensorSpec
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundRecord, compute_header_digest
from hearthline.protocol.version import PROTOCOL_VERSION

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "tests" / "fixtures"
T = TypeVar("T")
WORKERS = world.build_keys("worker", 30)


class RecordedLog(msgspec.Struct, frozen=True):
    """A pool's log, and for each final round the digests of its header and of its outcomes."""

    genesis_json: bytes
    secret: bytes
    batches: list[entries.Batch]
    digests: list[tuple[Digest, Digest]] = []


class StoredHistory(msgspec.Struct):
    """A pool's records and its last checkpoint, which later versions must still open."""

    genesis_json: bytes
    secret: bytes
    records: list[bytes]  # as JSON
    checkpoint: bytes
    jobs: list[bytes] = []  # as JSON, from job 2 on


def get_fixture_path(name: str) -> Path:
    """Return the file of the fixture `name`, such as `logs-5/large`."""
    return FIXTURE_DIRECTORY / f"{name}.msgpack.xz"


def read_fixture(name: str, value_type: type[T]) -> T:
    """Decode the fixture `name` as a `value_type`."""
    data = lzma.decompress(get_fixture_path(name).read_bytes())
    return msgspec.msgpack.decode(data, type=value_type)


def _write_fixture(name: str, value: object) -> None:
    path = get_fixture_path(name)
    path.parent.mkdir(exist_ok=True)
    print(f"{name}: {path.write_bytes(lzma.compress(msgspec.msgpack.encode(value))):,} bytes")


def replay_log(log: RecordedLog) -> tuple[list[RoundRecord], list[tuple[Digest, Digest]]]:
    """Return the records and the `RecordedLog.digests` that the installed rules give."""
    machine, records, digests = StateMachine(log.genesis_json, log.secret), [], []
    outcomes: list[object] = []
    for batch in log.batches:
        result = machine.apply_batch(batch)
        outcomes += [item.code if isinstance(item, Refusal) else item for item in result.outcomes]
        if record := result.record:
            records.append(record)
            digests.append(
                (compute_header_digest(record.header), hash_tagged("outcomes", outcomes))
            )
            outcomes = []
    return records, digests


def _create_pool(validator_count: int, **overrides: Any) -> SimulatedPool:
    parameters = Parameters(
        commit_window_ms=4000,
        reveal_window_ms=12_000,
        evaluation_time_ms=100,
        min_ticket_bits=2,
        **overrides,
    )
    return SimulatedPool(validator_count, parameters)


def _run_collusion() -> SimulatedPool:
    """Colluders, paused validators, copies and false rows, with audits of earlier rounds."""
    pool = _create_pool(20)
    for seed, strategy in enumerate(["mixed", "lie_always", "mixed", "mixed"]):
        start_hostile_round(
            pool, strategy, worker_count=60, colluding_share=0.15, paused_share=0.05, seed=seed
        )
        pool.run_until_final()
    return pool


def _run_operations() -> SimulatedPool:
    """A contested draw, an outage, an abandoned round, a restore, and open training."""
    pool = _create_pool(7, max_workers=20)
    pool.start_round(WORKERS, unrevealed=WORKERS[::4])
    pool.down_storage_nodes.update(node.name for node in world.STORAGE_NODES[1:])
    pool.run_until_final(6000)
    pool.down_storage_nodes.clear()
    pool.run_until_final()
    pool.offline = set(pool.validator_keys)
    pool.start_round(WORKERS)
    pool.run_until_final(90_000)
    pool.propose_entry(entries.AbandonRound(2, "no validator answers"))
    pool.run_until_final()
    pool.offline.clear()
    parameters = pool.machine.pool.parameters
    for entry in (
        entries.SkipRounds(5),
        entries.AddData(replace(pool.genesis.data, held_out_root="1" * 64)),
        entries.WithdrawData(0),
        entries.RecordSettlement(1, 2),
        entries.RetireValidator(pool.validator_keys[0]),
        entries.SetParameters(
            replace(parameters, training=replace(parameters.training, mode="open"))
        ),
        entries.SetPaused(False),
    ):
        pool.propose_entry(entry)
    pool.start_round(WORKERS)
    pool.run_until_final()
    return pool


def _run_ledger() -> SimulatedPool:
    """Refunds after a flood of copies, vetted cheaters with their fallback, and a second job."""
    pool = _create_pool(7, full_reward_worker_count=2, plateau_rounds=0, total_budget=10**11)
    honest_keys, sybils = WORKERS[:4], WORKERS[4:]

    def run_round(contents: dict[PublicKey, world.Content]) -> None:
        pool.start_round([*honest_keys, *contents], contents)
        pool.run_until_final()

    run_round({})
    for _ in range(2):
        run_round(dict.fromkeys(sybils, "copy"))
    vetted_keys = world.build_keys("vetted", 100)
    pool.vet_workers(vetted_keys)
    run_round({key: "update" if index % 4 else "poison" for index, key in enumerate(vetted_keys)})
    state, blob = pool.machine.pool, BlobRef("2" * 64, 1)
    job = replace(
        pool.machine.job,
        number=2,
        initial_model=blob,
        data=DataSegment(blob, 500, blob.digest, blob.digest, 1000),
        reference=world.REFERENCE,
    )
    pool.propose_entry(entries.StartJob(job, state.parameters, state.parameters, (0,)))
    for _ in range(4):
        run_round({})
    run_round(dict.fromkeys(world.build_keys("newcomer", 40), "update"))  # leaves pay pending
    return pool


def _run_until_plateau() -> SimulatedPool:
    """A small pool with in-round audits, whose schedule and reference run until it stops."""
    pool = _create_pool(4, quorum_size=3, reference_workers=tuple(WORKERS[:2]))
    while not pool.machine.get_status().stop_reason:
        pool.start_round(WORKERS[:5], {WORKERS[4]: "copy"})
        pool.run_until_final()
    return pool


def _run_large_pool() -> SimulatedPool:
    """Slow and hostile validators: many backups, split step votes, ranges and carried audits."""
    parameters = Parameters(
        commit_window_ms=4000,
        reveal_window_ms=12_000,
        evaluation_time_ms=1000,
        min_ticket_bits=2,
        replays_per_validator=1,
    )
    spec = replace(world.SPEC, layout=(TensorSpec("adapter", (2**23,)),))  # with previews
    pool = SimulatedPool(400, parameters, timing=Timing(speed_range=(1.0, 6.0)), spec=spec)
    for seed, worker_count in enumerate([300, 60, 20]):
        start_hostile_round(
            pool,
            "mixed",
            worker_count=worker_count,
            colluding_share=0.15 if seed == 0 else 0.05,
            paused_share=0.2,
            seed=seed,
        )
        pool.run_until_final()
    return pool


SCENARIOS: dict[str, Callable[[], SimulatedPool]] = {
    "collusion": _run_collusion,
    "large": _run_large_pool,
    "ledger": _run_ledger,
    "operations": _run_operations,
    "plateau": _run_until_plateau,
}


def main() -> None:
    """Record every scenario that has no log yet."""
    for name, run_scenario in SCENARIOS.items():
        if get_fixture_path(f"logs-{PROTOCOL_VERSION}/{name}").exists():
            continue
        pool = run_scenario()
        log = RecordedLog(pool.genesis_json, pool.secret, pool.log)
        records, digests = replay_log(log)
        checkpoint = pool.machine.get_checkpoint()
        assert checkpoint is not None, f"scenario {name} ends in an open round"
        encoded = list(map(msgspec.json.encode, records))
        jobs = list(map(msgspec.json.encode, pool.machine.list_jobs()[1:]))
        history = StoredHistory(pool.genesis_json, pool.secret, encoded, checkpoint, jobs)
        _write_fixture(f"records-{PROTOCOL_VERSION}/{name}", history)
        _write_fixture(f"logs-{PROTOCOL_VERSION}/{name}", replace(log, digests=digests))


if __name__ == "__main__":
    main()
