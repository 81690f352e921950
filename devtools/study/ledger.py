"""Standings, pay and the fallback of a simulated pool. Every audit ends in the round it starts."""

from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from devtools.study.replays import TRUE_SKETCH, get_sketch
from devtools.study.results import UpdateOutcome
from hearthline.protocol.committees.audits import (
    SETTLEMENT_DRAW_FACTOR,
    compute_failure_margin,
    count_replays,
)
from hearthline.protocol.committees.records import AuditResult, AuditTarget, SampleDispute
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.ledger.audit_queue import list_audit_queue
from hearthline.protocol.ledger.backlog import select_separate_keys
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.postings import Deferral
from hearthline.protocol.ledger.suspects import compute_max_credit
from hearthline.protocol.ledger.unaudited_claims import end_unaudited_claims
from hearthline.protocol.ledger.vesting import VestingLedger
from hearthline.protocol.records import RoundBody, RoundHeader, RoundOpening
from hearthline.protocol.rounds.established import EstablishedWorkers
from hearthline.protocol.rounds.fallback import FallbackState
from hearthline.protocol.scoring.decisions import FallbackReason, ReplayVerdict
from hearthline.protocol.shards import Shard


class StudyLedger(msgspec.Struct):
    """The parts of `PoolState` that certification and audits change. It issues no refunds."""

    established: EstablishedWorkers = msgspec.field(default_factory=EstablishedWorkers)
    vesting: VestingLedger = msgspec.field(default_factory=VestingLedger)
    fallback: FallbackState = msgspec.field(default_factory=FallbackState)
    joined_keys: set[str] = set()

    def get_fallback_reason(self) -> FallbackReason | None:
        """Return why the next round falls back, if it does."""
        if self.fallback.reason is None and self.vesting.list_refuted_targets():
            return FallbackReason.UNSETTLED_REFUTATION
        return self.fallback.reason

    def run_audits(
        self, opening: RoundOpening, seed: Seed, paused_percent: int
    ) -> list[AuditResult]:
        """Return the results of the audits that the round's budget covers."""
        parameters, validator_count = opening.parameters, len(opening.validators)
        budget = parameters.replays_per_validator * validator_count * (100 - paused_percent) // 100
        self.vesting.drop_disputes(set(self.fallback.excluded_auditors))
        queue = list_audit_queue(self.vesting, opening, self.established.list_proven_keys())
        results: list[AuditResult] = []
        for request in self.vesting.build_requests(queue, parameters, seed):
            is_passed, margin = request.target.sketch == TRUE_SKETCH, request.auditor_count
            margin = margin if is_passed else max(margin, compute_failure_margin(parameters))
            if request.dispute:
                budget -= min(validator_count, SETTLEMENT_DRAW_FACTOR * margin)
            else:
                budget -= count_replays(margin, validator_count)
            if budget < 0 and results:
                break
            reports = request.dispute.accusations if request.dispute and is_passed else ()
            accusers = tuple(report.key for report in reports)
            results.append(AuditResult(request.target, is_passed, None, accusers))
        self.vesting.start_audits(queue[: len(results)])
        return results

    def settle_round(
        self,
        body: RoundBody,
        header: RoundHeader,
        updates: Sequence[UpdateOutcome],
        disputes: Mapping[PublicKey, SampleDispute],
    ) -> RoundBody:
        """Apply a round whose `body` has the results of `run_audits`, and add its transfers."""
        opening, vesting, audits = body.opening, self.vesting, list(body.audits)
        awards, deferrals = [], []
        for update in updates:
            shard = Shard(update.key, "", update.sequence_count)
            target = AuditTarget(opening.round_number, shard, get_sketch(update))
            if update.verdict in (ReplayVerdict.PASSED, ReplayVerdict.FAILED):
                audits.append(AuditResult(target, update.verdict is ReplayVerdict.PASSED))
            if update.reward:
                awards.append(Award(target, update.reward))
            elif update.deferred_reward or update.key in disputes:
                is_suspect = bool(update.deferral_reason and update.deferral_reason.is_failed_test)
                dispute = disputes.get(update.key)
                deferrals.append(Deferral(target, update.deferred_reward, is_suspect, dispute))
        disputed_keys = vesting.list_disputed_keys().union(disputes)
        transfers = vesting.settle_round(
            opening.round_number,
            body.seed,
            awards,
            audits,
            (),
            separate_keys=select_separate_keys(
                opening, body.updates, len(vesting.accounts), len(vesting.claims)
            ),
            deferrals=deferrals,
            max_suspect_credit=compute_max_credit(opening),
        )
        body = replace(body, audits=audits, transfers=transfers)
        self.established.add_round(body, header)
        accusers = (key for audit in audits for key in audit.false_accusers)
        self.fallback.finish_round(has_reveals=bool(updates), false_accusers=accusers)
        end_unaudited_claims(vesting, opening, self.established.is_proven)
        if any(not item.is_passed and item.target.shard.worker in disputed_keys for item in audits):
            self.fallback.start_fallback(opening.parameters, FallbackReason.FAILED_AUDIT)
        return body
