"""Simulated pools with short windows."""

from devtools.simulation import world
from devtools.simulation.invariants import apply_checked_batch
from devtools.simulation.pool import SimulatedPool
from hearthline.protocol.entries import Batch, HeartbeatEntry, SetStorageNodes
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig

SECRET = world.SECRET
# With these, even a small round has many bundles and range sums.
MANY_SUMS = {"validator_bytes_per_s": 5 * 10**6, "merge_fan_in": 2}


def build_parameters(**overrides):
    defaults = {
        "commit_window_ms": 2000,
        "reveal_window_ms": 12_000,
        "evaluation_time_ms": 100,
        "min_ticket_bits": 0,
        "scoring": ScoringConfig(gradient_batch_count=2),
    }
    return Parameters(**defaults | overrides)


def fit_parameters(validator_count, **overrides):
    """Return parameters whose quorum is at most a majority of `validator_count`."""
    return build_parameters(**{"quorum_size": min(4, validator_count // 2 + 1)} | overrides)


def create_pool(validator_count, seed=0, **overrides):
    return SimulatedPool(validator_count, fit_parameters(validator_count, **overrides), seed)


class VettedPool(SimulatedPool):
    """A pool whose operator vets every worker, so that a round merges unreplayed updates."""

    def reserve_slots(self, workers, late_workers=()):
        self.vet_workers([*workers, *late_workers])
        return super().reserve_slots(workers, late_workers)


def create_vetted_pool(validator_count, seed=0, **overrides):
    return VettedPool(validator_count, fit_parameters(validator_count, **overrides), seed)


def open_machine(validator_count=4, batch_count=1000, **overrides):
    """Return a state machine whose first round opened at time 0, with slots for the references."""
    genesis = world.build_genesis(
        validator_count, fit_parameters(validator_count, **overrides), batch_count
    )
    machine = StateMachine(world.encode_genesis(genesis), SECRET)
    apply_checked_batch(machine, Batch(0, [SetStorageNodes(world.STORAGE_NODES)]))
    reserve_reference_slots(machine)
    return machine


def reserve_reference_slots(machine):
    if opening := machine.get_opening():
        for key in opening.parameters.reference_workers:
            apply_entry(machine, world.build_reservation(machine.pool_id, opening, key))


def apply_entry(machine, entry):
    return apply_checked_batch(machine, Batch(machine.time_ms, [entry])).outcomes[0]


def advance_time(machine, end_ms, live_nodes=world.STORAGE_NODES):
    """Tick until `end_ms` with heartbeats from `live_nodes`; return the finalized records."""
    records = []
    while machine.time_ms < end_ms:
        now_ms = min(end_ms, machine.time_ms + 100)
        heartbeats = [HeartbeatEntry(node.name, now_ms) for node in live_nodes]
        records.append(apply_checked_batch(machine, Batch(now_ms, heartbeats)).record)
    return [record for record in records if record]
