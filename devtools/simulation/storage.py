"""When simulated storage nodes log the mean and the candidate models."""

import functools

from devtools.simulation import world
from devtools.simulation.timing import RoundContext
from hearthline.protocol.crypto import Digest
from hearthline.protocol.entries import Entry
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.records import build_model_inputs

_RETRY_MS = 1000


class SimulatedStorage:
    """The storage nodes of one round. They copy each range sum while its holder is up."""

    def __init__(self, context: RoundContext) -> None:
        self._context = context
        self._copied_digests: set[Digest] = set()
        self._retry_ms: dict[Entry, float] = {}

    def follow_machine(self, machine: StateMachine) -> None:
        """Start the work that the last batch of `machine` calls for."""
        context, timing, opening = self._context, self._context.timing, self._context.opening
        number, down_nodes = opening.round_number, context.down_storage_nodes
        inputs = machine.get_mean_inputs(number)
        blobs = [item.blob for item in inputs.sums]
        self._copied_digests |= {b.digest for b in blobs if not down_nodes.issuperset(b.holders)}
        if machine.committees is None or not inputs.total_weight:
            return
        if (mean := machine.committees.mean) and not down_nodes.issuperset(mean.holders):
            for step in opening.procedure.step_candidates:
                model = world.build_model(number, build_model_inputs(opening, mean, step))
                self._log_entry(timing.relay_ms + timing.build_ms, model)
        elif self._copied_digests.issuperset(blob.digest for blob in blobs):
            holder = next(name for name in context.storage_names if name not in down_nodes)
            self._log_entry(timing.join_ms, world.build_mean(number, inputs, holder))

    def _log_entry(self, work_ms: float, entry: Entry) -> None:
        events, delay_ms = self._context.events, work_ms + 2 * self._context.timing.hop_ms
        if events.now_ms >= self._retry_ms.get(entry, 0):
            self._retry_ms[entry] = events.now_ms + delay_ms + _RETRY_MS
            events.schedule_call(delay_ms, functools.partial(self._context.propose_entry, entry))


def build_storage_entries(machine: StateMachine) -> list[Entry]:
    """Return the mean or the model that storage nodes without any delay would log next."""
    status = machine.get_status()
    number, inputs = status.round_number, machine.get_mean_inputs(status.round_number)
    if status.recipe:
        return [world.build_model(number, status.recipe)]
    return [world.build_mean(number, inputs)] if inputs.total_weight and not status.mean else []
