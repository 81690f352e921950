"""Pay through the real state machine, for updates with chosen gains and shard lengths."""

from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple
from unittest import mock

from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.bench.coalition.view import build_typical_measurement
from hearthline.protocol.crypto import Digest, PublicKey
from hearthline.protocol.messages import Commit, Reveal
from hearthline.protocol.records import RoundOpening, RoundRecord
from hearthline.protocol.scoring.measurements import Measurement


class Work(NamedTuple):
    """What one key submits in a round."""

    content: world.Content = "update"
    gain_ratio: float = 1.0  # to the gain of the first reference
    shard_share: float = 1.0
    divergence_ratio: float = 1.0


HONEST_WORK, FALSE_WORK = Work(), Work("copy")


class PayStudy:
    """Runs rounds of `pool`, and sums each key's vested pay."""

    def __init__(self, pool: SimulatedPool) -> None:
        self.pool = pool
        self.records: list[RoundRecord] = []
        self.vested_amounts: Counter[PublicKey] = Counter()

    def run_round(self, works: Mapping[PublicKey, Work]) -> RoundRecord:
        """Run a round in which each key of `works` tries to submit its work."""
        typical, build_messages = build_typical_measurement(world.REFERENCE), world.build_messages
        measurements: dict[Digest, Measurement] = {}

        def build_work(
            pool_id: Digest, opening: RoundOpening, key: PublicKey, *arguments: Any
        ) -> tuple[Commit, Reveal]:
            work, procedure = works[key], opening.procedure
            count = round(work.shard_share * procedure.shard_sequence_count)
            opening = replace(opening, procedure=replace(procedure, shard_sequence_count=count))
            commit, reveal = build_messages(pool_id, opening, key, *arguments)
            gain = round(work.gain_ratio * world.REFERENCE.gain)
            divergence = round(work.divergence_ratio * typical.divergence)
            measurements[reveal.digest] = typical._replace(gain=gain, divergence=divergence)
            return commit, reveal

        with mock.patch.multiple(
            world, build_messages=build_work, compute_true_measurement=measurements.__getitem__
        ):
            self.pool.start_round(list(works), {key: item.content for key, item in works.items()})
            record = self.pool.run_until_final()
        assert record is not None, self.pool.machine.get_status().waiting_for
        self.pool.log.clear()
        self.records.append(record)
        for transfer in record.body.transfers:
            self.vested_amounts[transfer.key] += transfer.vested
        return record

    def run_remaining_audits(self, max_round_count: int = 1000) -> None:
        """Run rounds without workers until nothing is pending or deferred."""
        for _ in range(max_round_count):
            if not self.pool.machine.pool.vesting.needs_audits:
                return
            self.run_round({})
        raise TimeoutError(f"pay is still pending after max_round_count ({max_round_count})")

    def sum_vested(self, keys: Iterable[PublicKey]) -> int:
        """Return what has vested for `keys`."""
        return sum(self.vested_amounts[key] for key in keys)
