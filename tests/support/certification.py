"""A simulated pool of vetted keys, whose secret sample a test can read."""

import contextlib
from unittest import mock

from devtools.simulation import world
from devtools.simulation.histories import list_problems
from devtools.simulation.pool import SimulatedPool
from devtools.simulation.validator import ScriptedValidator
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.audits import Audit
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.pool_state import decode_state
from tests.support.committees import finish_round, get_answered_task, list_events
from tests.support.simulation import fit_parameters

WORKERS = world.build_keys("worker", 150)


def get_results(record):
    return {update.commit.key: update for update in record.body.updates}


def list_unreplayed_weights(record):
    return [item.weight for item in record.body.updates if item.weight and item.replay is None]


class CertifyingPool(SimulatedPool):
    """12 validators, which sample 54 of WORKERS. Each round ends with `verify` and a restart."""

    def __init__(self, **overrides):
        overrides = {"commit_window_ms": 10_000, "plateau_rounds": 0} | overrides
        super().__init__(12, fit_parameters(12, **overrides))
        self.vet_workers(WORKERS)
        self.records = []

    def reserve_and_split(self):
        """Open a round with WORKERS, and return those that are sampled, and the others."""
        self.reserve_slots(WORKERS)
        keys = {event.shard.worker for _, event in list_events(self, tasks.ReplayAnnounced)}
        return sorted(keys), sorted(set(WORKERS) - keys)

    def list_auditors(self, worker):
        events = list_events(self, tasks.ReplayAnnounced)
        return [key for key, event in events if event.shard.worker == worker]

    @contextlib.contextmanager
    def falsify_replays(self, auditors, worker):
        """Have `auditors` agree on a false result for `worker`."""
        indexes = set(map(self.validator_keys.index, auditors))

        def compute_replay(validator, task, action):
            is_false = validator.index in indexes and task.shard.worker == worker
            number = task.round_number + 1000 * is_false
            return world.compute_true_replay(number, task.shard.worker, task.state_seed)

        with mock.patch.object(ScriptedValidator, "_compute_replay", compute_replay):
            yield

    def drop_earlier_replays(self):
        self.is_entry_lost = lambda entry: (
            isinstance(task := get_answered_task(self, entry), Audit) and task.request is not None
        )

    def finish_round(self):
        self.records.append(finish_round(self))
        assert list_problems(self.genesis_json, self.records) == []
        state = decode_state(self.machine.get_checkpoint())
        assert state == self.machine.pool
        self.machine = StateMachine(self.genesis_json, self.secret, state)
        return self.records[-1]

    def run_round(self, workers=WORKERS):
        self.start_round(workers)
        return self.finish_round()

    def sum_vested(self, keys, last_round=10**6):
        """Return what audits of rounds up to `last_round` have vested for `keys`."""
        transfers = (item for record in self.records for item in record.body.transfers)
        return sum(i.vested for i in transfers if i.key in keys and i.audited_round <= last_round)
