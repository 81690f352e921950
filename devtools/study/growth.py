"""The size of a pool's state as it ages, with cheaters and departures.

`LedgerPool` runs the state machine's pricing, audit queue, vesting, refunds and standings without
committees, which makes full-size pools fast enough. `MachinePool` runs the whole state machine.
"""

import random
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from devtools.pay_study import FALSE_WORK, HONEST_WORK, PayStudy, Work
from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from devtools.study.ledger import StudyLedger
from devtools.study.records import build_body, build_header
from devtools.study.replays import FALSE_SKETCH, TRUE_SKETCH
from devtools.study.results import RoundOutcome
from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import PublicKey, Signed, hash_tagged
from hearthline.protocol.ledger.backlog import MAX_BACKLOG_ACCOUNT_COUNT, select_separate_keys
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.postings import Deferral
from hearthline.protocol.ledger.suspects import compute_max_credit
from hearthline.protocol.ledger.unaudited_claims import end_unaudited_claims
from hearthline.protocol.messages import Commit, Reveal
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import RoundBody, RoundChallenge, UpdateResult
from hearthline.protocol.rounds.round import build_opening
from hearthline.protocol.scoring.decisions import DeferralReason
from hearthline.protocol.scoring.rewards import PayInput, compute_worker_rewards
from hearthline.protocol.scoring.rules import compute_rules
from hearthline.protocol.shards import Shard

FAILED_TEST = Work(divergence_ratio=8)
NOISE = FAILED_TEST._replace(content="copy")


class Workload(NamedTuple):
    """Half of the cheaters pass screening. A key that leaves or fails an audit is replaced."""

    key_count: int
    validator_count: int = 400
    replays_per_validator: int = 8
    cheating_share: float = 0.2
    departure_share: float = 0.001  # of the keys, in each round
    failed_test_share: float = 0.02  # of the honest updates
    max_backlog_count: int = MAX_BACKLOG_ACCOUNT_COUNT  # beyond which a newcomer gets no slot

    def build_parameters(self) -> Parameters:
        """Return settings under which every round has more work than its reward covers."""
        return Parameters(
            commit_window_ms=60_000,
            reveal_window_ms=10_000,
            early_close_ms=1,
            min_ticket_bits=0,
            plateau_rounds=0,
            reuse_held_out=True,
            certification_size=2,
            replays_per_validator=self.replays_per_validator,
            full_reward_worker_count=max(1, self.key_count // 5),
        )


class MachinePool:
    """The whole state machine, with simulated validators."""

    def __init__(self, workload: Workload, seed: int) -> None:
        self._pool = SimulatedPool(workload.validator_count, workload.build_parameters(), seed)
        self.state: PoolState = self._pool.machine.pool

    def run_round(self, works: Mapping[PublicKey, Work]) -> RoundBody:
        """Run a round of `works`."""
        self.state.ticket_bits = 0  # simulated workers would solve tickets at any price
        return PayStudy(self._pool).run_round(works).body


class LedgerPool(MachinePool):
    """Every audit ends in the round that starts it."""

    def run_round(self, works: Mapping[PublicKey, Work]) -> RoundBody:
        """Run a round of `works`."""
        state, vesting, number = self.state, self.state.vesting, self.state.next_round_number
        seed = hash_tagged("growth", state.previous_digest, number)
        opening = build_opening(world.SPEC, state, seed)
        rules, size = compute_rules(world.SPEC, opening, 1), opening.procedure.shard_sequence_count
        audits = StudyLedger(state.established, vesting).run_audits(opening, seed, 0)
        inputs = [
            PayInput(
                world.REFERENCE.gain,
                size,
                state.established.get_standing(key),
                DeferralReason.HARMFUL if work.divergence_ratio > 1 else None,
            )
            for key, work in works.items()
        ]
        rewards = compute_worker_rewards(opening, rules, inputs)
        body = build_body(opening, seed, RoundChallenge(seed, rules), (), audits)
        commit, reveal = Commit(number, "", size), Reveal(number, "", 0, "", "")
        awards, deferrals = [], []
        for (key, work), pay, amount, deferred, shortfall in zip(
            works.items(), inputs, *rewards[:3], strict=True
        ):
            sketch = TRUE_SKETCH if work.content == "update" else FALSE_SKETCH
            target = AuditTarget(number, Shard(key, seed, size), sketch)
            if deferred:
                deferrals.append(
                    Deferral(target, deferred, True, None, shortfall, not pay.is_suspect)
                )
            else:
                awards.append(Award(target, amount, shortfall))
            body.updates.append(
                UpdateResult(
                    Signed(commit, key, ""),
                    reveal,
                    *(None, None, False, (), None),
                    credit=pay.credit,
                    weight=0,
                    reward=amount,
                    standing=pay.standing,
                    deferral_reason=pay.deferral_reason,
                    deferred_reward=deferred,
                )
            )
        counts = (len(vesting.accounts), len(vesting.claims))
        transfers = vesting.settle_round(
            number,
            seed,
            awards,
            audits,
            (),
            separate_keys=select_separate_keys(opening, body.updates, *counts),
            deferrals=deferrals,
            max_suspect_percent=opening.get_max_suspect_percent(),
            max_suspect_credit=compute_max_credit(opening),
        )
        end_unaudited_claims(vesting, opening, state.established.is_proven)
        transfers += vesting.issue_refunds(number, seed, vesting.build_refund_inputs())
        body = replace(body, transfers=transfers)
        outcome = RoundOutcome(
            round_number=number,
            updates=[],
            step=0,
            step_losses={},
            evaluation_loss=0,
            reference=opening.reference,
            rules=rules,
            procedure=opening.procedure,
        )
        state.established.add_round(body, build_header(outcome))
        state.advance_round_number()
        return body


class GrowthStudy:
    """Runs `workload` on a pool whose first honest keys are vetted."""

    def __init__(self, pool_type: type[MachinePool], workload: Workload, seed: int = 0) -> None:
        self.pool, self._workload, self._rng = (
            pool_type(workload, seed),
            workload,
            random.Random(seed),
        )
        count = round(workload.key_count * workload.cheating_share / 2)
        works = [*[FALSE_WORK, NOISE] * count, *[HONEST_WORK] * (workload.key_count - 2 * count)]
        self._works = {self._draw_key(): work for work in works}
        self._waiting_works: deque[Work] = deque()
        honest_keys = [key for key, work in self._works.items() if work is HONEST_WORK]
        self.pool.state.established.vet_workers(honest_keys)

    def run_round(self) -> RoundBody:
        """Run a round, and replace the keys that fail or leave while the ledger has room."""
        rng, workload = self._rng, self._workload
        body = self.pool.run_round(
            {
                key: FAILED_TEST
                if work is HONEST_WORK and rng.random() < workload.failed_test_share
                else work
                for key, work in self._works.items()
            }
        )
        failed_keys = {audit.target.shard.worker for audit in body.audits if not audit.is_passed}
        for key in list(self._works):
            if key in failed_keys or rng.random() < workload.departure_share:
                self._waiting_works.append(self._works.pop(key))
        room = (
            workload.key_count + workload.max_backlog_count - len(self.pool.state.vesting.accounts)
        )
        for _ in range(min(room, len(self._waiting_works))):
            self._works[self._draw_key()] = self._waiting_works.popleft()
        return body

    def measure_sizes(self) -> dict[str, int]:
        """Return the bytes of the checkpoint, and of its large parts."""
        state, vesting = self.pool.state, self.pool.state.vesting
        parts = {
            "total": state,
            "accounts": vesting.accounts,
            "claims": vesting.claims,
            "periods": vesting.refunds,
            "standings": state.established,
        }
        return {name: len(msgspec.msgpack.encode(part)) for name, part in parts.items()}

    def _draw_key(self) -> PublicKey:
        return world.build_keys(self._rng.randbytes(8).hex(), 1)[0]
