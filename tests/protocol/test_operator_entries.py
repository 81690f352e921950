"""No valid operator entry, at any moment of a round, makes `apply_batch` raise."""

import random

import msgspec
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.storage import build_storage_entries
from devtools.simulation.validator import ScriptedValidators
from hearthline.protocol import entries
from hearthline.protocol.messages import Reservation
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import decode_state
from hearthline.protocol.records import RoundRecord
from hearthline.scheduler import Scheduler
from tests.support.simulation import open_machine

WORKERS = world.build_keys("worker", 6)


def list_extremes(struct_type, path=()):
    for field in struct_type.fields:
        field_type = getattr(field.type, "type", field.type)  # without its description
        if isinstance(field_type, msgspec.inspect.StructType):
            yield from list_extremes(field_type, (*path, field.name))
        for bound in ("ge", "le"):
            if (value := getattr(field_type, bound, None)) is not None:
                yield path, field.name, value


EXTREMES = list(list_extremes(msgspec.inspect.type_info(Parameters)))


def build_operator_entry(rng, machine):
    pool, number = machine.pool, machine.pool.next_round_number
    segment = replace(pool.data[0], held_out_root=rng.randbytes(32).hex(), held_out_batch_count=9)
    return rng.choice(
        [
            entries.AddData(segment),
            entries.WithdrawData(rng.randrange(3)),
            entries.SkipRounds(number + rng.randrange(-1, 3)),
            entries.AbandonRound(number - 1, "test"),
            entries.RetireValidator(rng.choice(list(pool.stakes))),
            entries.RegisterValidator(rng.choice(WORKERS), 10**9, str(number)),
            entries.SetStorageNodes(world.STORAGE_NODES[rng.randrange(4) :]),
            entries.SetPaused(False),
            entries.VetWorkers(tuple(rng.sample(WORKERS, 3))),
        ]
    )


def run_batches(machine, build_extra_entries):
    validators, scheduler, records = ScriptedValidators(machine), Scheduler(), []
    for _ in range(120):
        now_ms, batch = machine.time_ms + 250, build_extra_entries()
        if opening := machine.get_opening():
            for worker, content in zip(
                WORKERS, ["copy", "false-row"] + ["update"] * 4, strict=True
            ):
                reservation = Reservation(opening.round_number, 0)  # which needs no ticket
                batch.append(
                    entries.ReservationEntry(world.sign_body(machine.pool_id, worker, reservation))
                )
                batch += world.build_submission(machine.pool_id, opening, worker, now_ms, content)
            batch += build_storage_entries(machine)
        batch += [*validators.answer_tasks(), *scheduler.plan_entries(machine)]
        batch += [entries.HeartbeatEntry(node.name, now_ms) for node in world.STORAGE_NODES]
        if record := machine.apply_batch(entries.Batch(now_ms, batch)).record:
            assert msgspec.json.decode(msgspec.json.encode(record), type=RoundRecord) == record
            assert decode_state(machine.get_checkpoint()) == machine.pool
            records.append(record)
    headers = [record.header for record in records]
    pending = sum(
        item.worker_reward + item.released_amount - item.vested_amount - item.forfeited_amount
        for item in headers
    )
    assert pending == sum(account.amount for account in machine.pool.vesting.accounts.values())
    return records


def open_pool():
    return open_machine(
        7, commit_window_ms=1000, reveal_window_ms=2000, reference_workers=tuple(WORKERS)
    )


@pytest.mark.parametrize(("path", "name", "value"), EXTREMES)
def test_parameter_at_its_limit(path, name, value):
    machine = open_pool()
    fields = table = msgspec.to_builtins(machine.pool.parameters)
    for table_name in path:
        table = table[table_name]
    table[name] = value
    fields["quorum_size"] = min(fields["quorum_size"], fields["committee_size"])
    entry = entries.SetParameters(msgspec.convert(fields, Parameters))
    assert run_batches(machine, lambda: [entry])[0].header.accepted_count


@pytest.mark.parametrize("seed", range(40))
def test_operator_entries_at_random_moments(seed):
    machine, rng = open_pool(), random.Random(seed)
    run_batches(machine, lambda: [build_operator_entry(rng, machine)] * (rng.random() < 0.1))
    assert machine.time_ms == 30_000
