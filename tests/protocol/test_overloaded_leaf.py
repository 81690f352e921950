"""Colluders answer at once, so a grace period that ignores a backlog must not depend on speed."""

import itertools

from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.bench.coalition.strategies import GROSS_ERROR, HONEST, STRATEGIES, Action
from hearthline.bench.coalition.view import Coalition
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.committees import finish_round, predict_draws
from tests.support.simulation import build_parameters

WORKERS = world.build_keys("worker", 1500)


class LastInstantPool(SimulatedPool):
    """`last_keys` reveal at the deadline, and all other keys at once."""

    last_keys = frozenset()

    def _schedule_reveals(self, reveals):
        now_ms, self._deadline_ms = (
            self.machine.time_ms,
            self.machine.get_status().reveal_deadline_ms,
        )
        self._drain_ms = dict.fromkeys(self._storage_names, self._deadline_ms)
        for message in (item.message for item in reveals):
            arrival_ms = self._deadline_ms - 1 if message.key in self.last_keys else now_ms
            self._schedule_entry(arrival_ms - now_ms, world.build_reveal_entry(message, arrival_ms))


def lie_at_once(assignment):
    is_chosen = assignment.kind == "leaf" and assignment.has_quorum and assignment.is_after_deadline
    return Action(GROSS_ERROR, is_guess=True) if is_chosen else HONEST


def test_colluding_members_and_backups_lock_no_leaf_whose_honest_members_are_overloaded(
    monkeypatch,
):
    """Four members and three of the first five backups collude. No validator is paused."""
    monkeypatch.setitem(STRATEGIES, "lie_at_once", lie_at_once)
    training = TrainingConfig(shard_sequence_count=16)
    parameters = build_parameters(evaluation_time_ms=5000, reveal_window_ms=120_000)
    pool = LastInstantPool(50, replace(parameters, training=training))
    draws = predict_draws(pool, len(WORKERS))
    order = [pool.validator_keys[i] for i in itertools.islice(draws.iterate_committee(0), 10)]
    keys = [[] for _ in draws.committees]
    for key, index in zip(WORKERS, draws.committee_indexes, strict=True):
        keys[index].append(key)
    # One update for each of some other committees gives the wave its reports.
    members = set(draws.committees[0])
    others = [keys[i][0] for i, item in enumerate(draws.committees) if members.isdisjoint(item)]
    pool.last_keys = {*keys[0], *others}
    pool.coalition = Coalition("lie_at_once", frozenset(order[:4] + order[7:]), frozenset())
    pool.start_round(WORKERS)
    record = finish_round(pool)
    assert not any(update.zero_reason for update in record.body.updates)
    assert {item.key for item in record.body.validators if item.slashed} >= set(order[:4])
