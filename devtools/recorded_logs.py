"""Recorded logs with their expected digests, which fix the rules of a protocol version.

Run `python -m devtools.recorded_logs` once per protocol version, and never for a released one.
"""

import lzma
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool, start_hostile_round
from devtools.simulation.timing import Timing
from hearthline.protocol import entries
from hearthline.protocol.crypto import Digest, hash_tagged
from hearthline.protocol.errors import Refusal
from hearthline.protocol.genesis import TensorSpec
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundRecord, compute_header_digest
from hearthline.protocol.version import PROTOCOL_VERSION

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "tests" / "fixtures"
WORKERS = world.build_keys("worker", 30)


class RecordedLog(msgspec.Struct, frozen=True):
    """A pool's log, and for each final round the digests of its header and of its outcomes."""

    genesis_json: bytes
    secret: bytes
    batches: list[entries.Batch]
    digests: list[tuple[Digest, Digest]] = []


def get_log_path(protocol_version: int, name: str) -> Path:
    """Return the file of scenario `name` under `protocol_version`."""
    return FIXTURE_DIRECTORY / f"logs-{protocol_version}" / f"{name}.msgpack.xz"


def read_log(protocol_version: int, name: str) -> RecordedLog:
    """Read the log of scenario `name` under `protocol_version`."""
    data = lzma.decompress(get_log_path(protocol_version, name).read_bytes())
    log = msgspec.msgpack.decode(data, type=RecordedLog)
    return log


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
    "operations": _run_operations,
    "plateau": _run_until_plateau,
}


def main() -> None:
    """Record every scenario that has no log yet."""
    for name, run_scenario in SCENARIOS.items():
        if (path := get_log_path(PROTOCOL_VERSION, name)).exists():
            continue
        pool = run_scenario()
        log = RecordedLog(pool.genesis_json, pool.secret, pool.log)
        log = replace(log, digests=replay_log(log)[1])
        data = lzma.compress(msgspec.msgpack.encode(log))
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(data)
        print(f"{name}: {len(log.digests)} rounds, {len(data):,} bytes")


if __name__ == "__main__":
    main()
