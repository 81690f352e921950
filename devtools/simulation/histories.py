"""Random histories of a simulated pool, none of which `verify` may reject.

python -m devtools.simulation.histories FIRST_SEED SEED_COUNT
"""

import itertools
import random
import sys
from collections import Counter
from collections.abc import Iterable, Iterator

import msgspec
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.bench.coalition.strategies import STRATEGIES
from hearthline.bench.coalition.view import Coalition
from hearthline.operations.record_checks import LedgerHistory, StoredRecord, find_stored_problems
from hearthline.protocol import entries
from hearthline.protocol.committees.entries import RestartAttempt
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundRecord
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.protocol.training.procedure import TrainingConfig

ROUND_COUNT = 14
_SAMPLE_STRATEGIES = ("confirm_allies", "contradict_samples", "refute_samples", "ignore_samples")


def list_problems(genesis_json: bytes, records: Iterable[RoundRecord]) -> list[str]:
    """Return what `verify --records-only` finds in a pool's `records`, from its first round on."""
    stored = [StoredRecord(msgspec.json.encode(record)) for record in records]
    history, problems = LedgerHistory(), list[str]()
    for previous, record in itertools.pairwise([None, *stored]):
        assert record is not None
        found = (*find_stored_problems(genesis_json, record, previous), *history.add_round(record))
        problems += (f"round {record.view.header.round_number}: {item}" for item in found)
    return problems


class RandomHistory:
    """A pool with attackers, colluders, absences and an operator who uses every command."""

    def __init__(self, seed: int) -> None:
        self._rng = rng = random.Random(seed)
        self._workers = world.build_keys("worker", rng.choice((6, 25, 60, 120)))
        self._attackers = set(rng.sample(self._workers, len(self._workers) // 5))
        self._attack_share = rng.choice((0, 0.03, 0.3, 1))
        validator_count = rng.choice((4, 9, 14, 30))
        parameters = Parameters(
            commit_window_ms=2000,
            reveal_window_ms=6000,
            early_close_ms=seed % 2,
            evaluation_time_ms=100,
            min_ticket_bits=0,
            plateau_rounds=0,
            quorum_size=min(4, validator_count // 2 + 1),
            max_workers=rng.choice((40, 10_000, 10_000)),
            reference_workers=tuple(self._workers[: rng.choice((0, 2))]),
            full_reward_worker_count=rng.choice((0, 8)),
            replays_per_validator=rng.choice((2, 6, 16)),
            certification_size=rng.choice((2, 5)),
            fallback_rounds=rng.choice((1, 3)),
            slot_retention_rounds=rng.choice((2, 24)),
            scoring=ScoringConfig(gradient_batch_count=2, evaluation_budget=rng.choice((8, 32))),
            training=TrainingConfig(mode="open" if rng.random() < 0.1 else "replayed"),
        )
        if rng.random() < 0.3:
            parameters = replace(parameters, total_budget=parameters.round_reward * 5)
        self.pool = SimulatedPool(validator_count, parameters, seed)
        self.records: list[RoundRecord] = []
        self._pay_rng = random.Random(f"pay-{seed}")
        self._colluders = frozenset(rng.sample(self.pool.validator_keys, validator_count // 5))

    def run_rounds(self, round_count: int = ROUND_COUNT) -> None:
        """Run `round_count` rounds, unless the pool stops first."""
        pool = self.pool
        pool.vet_workers(self._select_keys(self._rng.choice((0, 0.9, 0.9))))
        for _ in range(round_count):
            state = pool.machine.pool
            if state.get_stop_reason() and not state.vesting.needs_audits:
                return
            state.ticket_bits = 0  # simulated workers would solve tickets at any price
            pool.propose_entry(entries.SetPaused(False))
            self._change_settings()
            self._start_round()
            self._change_pay_settings()
            self._finish_round()
            pool.log.clear()

    def _select_keys(self, share: float) -> list[PublicKey]:
        return [key for key in self._workers if self._rng.random() < share]

    def _change_settings(self) -> None:
        pool, rng, parameters = self.pool, self._rng, self.pool.machine.parameters
        if self.records and rng.random() < 0.1:
            number = max(0, self.records[-1].header.round_number - rng.randrange(3))
            pool.propose_entry(entries.SetParameters(replace(parameters, last_waived_round=number)))
        elif rng.random() < 0.05:
            tolerance = parameters.audit_tolerance * 1.5
            changed = replace(parameters, audit_tolerance=tolerance, fallback_rounds=2)
            pool.propose_entry(entries.SetParameters(changed))
        strategy = rng.choice(_SAMPLE_STRATEGIES if rng.random() < 0.7 else sorted(STRATEGIES))
        pool.coalition = Coalition(strategy, self._colluders, frozenset(self._attackers))
        count = rng.choice((0, 0, 1, len(pool.validator_keys) // 5))
        pool.offline = set(rng.sample(pool.validator_keys, count))

    def _change_pay_settings(self) -> None:
        """Send a command about money during the round. The pool refuses some of them."""
        rng, state = self._pay_rng, self.pool.machine.pool
        reward, progress = state.parameters.round_reward, state.progress
        changes: list[dict[str, int]] = [
            {"total_budget": rng.randint(progress.spent_amount, progress.committed_amount + 1)},
            {"total_budget": progress.committed_amount + rng.randint(0, 4 * reward)},
            {"total_budget": 0},
            {"round_reward": rng.choice((0, 50, 10**6, 10**9))},
            {"validator_percent": rng.choice((0, 10, 95, 100))},
            {"full_reward_worker_count": rng.choice((1, 8, 100))},
        ]
        if rng.random() < 0.3:
            parameters = replace(state.parameters, **rng.choice(changes))
            self.pool.propose_entry(entries.SetParameters(parameters))

    def _start_round(self) -> None:
        pool, rng = self.pool, self._rng
        workers = self._select_keys(rng.choice((0, 0.3, 0.9, 0.9, 1, 1, 1)))
        late_keys = set(self._select_keys(rng.choice((0, 0.05, 0.05, 0.9))))
        pool.reserve_slots(
            [key for key in workers if key not in late_keys],
            [key for key in workers if key in late_keys],
        )
        if rng.random() < 0.2:
            pool.vet_workers(self._select_keys(0.3))
        idle_keys, unrevealed = (set(self._select_keys(self._draw_share())) for _ in range(2))
        contents: dict[PublicKey, world.Content] = {
            key: rng.choice(("copy", "false-row"))
            for key in self._select_keys(self._attack_share)
            if key in self._attackers
        }
        counts = dict.fromkeys(self._select_keys(0.05), 16)
        pool.submit_updates(
            [key for key in workers if key not in idle_keys], contents, unrevealed, counts
        )

    def _draw_share(self) -> float:
        return 1 if self._rng.random() < 0.04 else self._rng.choice((0, 0.05))

    def _finish_round(self) -> None:
        pool, machine, draw = self.pool, self.pool.machine, self._rng.random()
        number = machine.get_status().round_number
        record = pool.run_until_final(self._rng.randrange(7000))
        if record is None and draw < 0.05:  # the next round opens with this entry
            pool.propose_entry(entries.SkipRounds(number + 2))
            return
        if draw < 0.1:
            pool.is_entry_lost = lambda entry: isinstance(entry, entries.ModelEntry)
        elif draw < 0.25:
            pool.propose_entry(RestartAttempt(number, 0))
        while record is None:
            if machine.get_status().is_overdue:
                pool.propose_entry(entries.AbandonRound(number, "overdue"))
            record = pool.run_until_final(5000)
        pool.is_entry_lost = lambda entry: False
        self.records.append(record)


def list_decisions(record: RoundRecord) -> Iterator[str]:
    """Yield the name of each decision in `record`, to show what the histories cover."""
    body, header = record.body, record.header
    yield "round"
    yield f"opening {body.opening.fallback_reason}"
    yield "abandoned" if header.abandon_reason else f"header {header.fallback_reason}"
    for update in body.updates:
        yield from (f"replay {update.replay}", f"deferral {update.deferral_reason}")
        yield from (f"standing {update.standing}", f"screened {update.is_screened}")
    yield from ("released" if item.released else item.reason.value for item in body.transfers)
    yield from ("expired claim" for _ in body.refund_inputs.expired_keys)
    yield from ("false accuser" for audit in body.audits for _ in audit.false_accusers)


def main() -> int:
    """Print the problems of each history, and the totals of its decisions."""
    first_seed, seed_count = map(int, sys.argv[1:])
    totals: Counter[str] = Counter()
    for seed in range(first_seed, first_seed + seed_count):
        history = RandomHistory(seed)
        history.run_rounds()
        totals.update(name for record in history.records for name in list_decisions(record))
        if problems := list_problems(history.pool.genesis_json, history.records):
            totals["rejected"] += 1
            print(f"seed {seed}: {len(problems)} problems, first {problems[:2]}", flush=True)
    print(dict(sorted(totals.items())))
    return int(totals["rejected"] > 0)


if __name__ == "__main__":
    sys.exit(main())
