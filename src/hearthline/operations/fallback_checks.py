"""Checks the lasting fallback and the excluded auditors against the earlier rounds' samples."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from hearthline.compat.v4.transfer_checks import compare_values
from hearthline.protocol.committees.audits import (
    AUDIT_VALUE_COUNT,
    compute_settlement_margin,
    decode_replay,
    is_accusation_false,
    is_copied_replay,
    is_replay_matching,
)
from hearthline.protocol.committees.messages import Report, are_rows_valid
from hearthline.protocol.committees.records import AuditResult
from hearthline.protocol.committees.sample_checks import has_unreplayed_keys
from hearthline.protocol.committees.votes import Row, compute_median
from hearthline.protocol.crypto import PublicKey, Signed
from hearthline.protocol.records import RoundBody, RoundOpening, RoundRecord
from hearthline.protocol.rounds.fallback import FallbackState
from hearthline.protocol.scoring.decisions import FallbackReason, ReplayVerdict

UpdateId = tuple[PublicKey, int]  # (worker, round number)


@dataclass(slots=True)
class _Dispute:
    """A contradicted sample that no recorded audit has settled."""

    is_refuted: bool
    accusations: dict[PublicKey, Row]
    # The records omit when an audit opens, which decides whether the ledger drops a dispute that
    # is waived, or whose accusers are all excluded.
    is_certain: bool = True


class FallbackHistory:
    """Follows the disputed samples, and what their audits do to later rounds."""

    def __init__(self) -> None:
        self._state = FallbackState()
        self._disputes: dict[UpdateId, _Dispute] = {}
        self._possible_count = 0  # of a fallback that an uncertain dispute may have started
        self._waived_round = 0  # by the last round that was not abandoned
        self._has_round = False  # releases without the fallback have started none for a restore

    @property
    def uncertain_count(self) -> int:
        """The number of disputes that the ledger may have dropped without an audit."""
        return sum(not dispute.is_certain for dispute in self._disputes.values())

    def list_refuted_ids(self) -> set[UpdateId]:
        """Return the refuted samples whose disputes the ledger cannot have dropped."""
        return {key for key, item in self._disputes.items() if item.is_refuted and item.is_certain}

    def add_round(
        self,
        record: RoundRecord,
        replay_counts: Mapping[UpdateId, int],
        majority: int,
        *,
        follows_restore: bool,
    ) -> Iterator[str]:
        """Check and apply the next round, whose audits have `replay_counts`."""
        header, body = record.header, record.body
        yield from self._check_duration(body.opening, follows_restore)
        yield from self._check_refutations(record)
        expected = self._state.list_excluded_indexes(body.opening.validators)
        yield from compare_values("excluded_auditors", body.opening.excluded_auditors, expected)
        self._possible_count, self._has_round = 0, True
        if header.abandon_reason is not None:
            return
        margin = min(majority, compute_settlement_margin(body.opening.parameters))
        for audit in body.audits:
            update_id = (audit.target.shard.worker, audit.target.round_number)
            dispute = self._disputes.get(update_id)
            if dispute and dispute.is_certain and replay_counts.get(update_id, 0) < margin:
                yield f"the audit of the disputed {update_id[0]} needs a margin of {margin} replays"
            yield from _check_accusers(body, audit, dispute)
        yield from self._check_copies(body)
        self._finish_round(record)

    def _check_copies(self, body: RoundBody) -> Iterator[str]:
        """Check that an audit omits only validators that have copied its sample's accusations."""
        for audit in body.evidence.audits:
            dispute = self._disputes.get((audit.shard.worker, audit.round_number))
            accusations, rows = (
                dispute.accusations if dispute else {},
                _decode_replays(audit.copies),
            )
            for key in (report.key for report in audit.copies):
                if key not in rows or not is_copied_replay(rows[key], accusations.values()):
                    yield f"{key} has copied no accusation of {audit.shard.worker}"

    def _check_duration(self, opening: RoundOpening, follows_restore: bool) -> Iterator[str]:
        """A restore uses the `fallback_rounds` of its backup, which no record shows."""
        state, count = self._state, opening.fallback_round_count
        reason = opening.fallback_reason if count else None
        if follows_restore and (self._has_round or count):
            if count <= 0 or reason is not FallbackReason.RESTORE:
                yield "the round follows a restore, but does not fall back for it"
        elif (count, reason) != (self._possible_count, FallbackReason.FAILED_AUDIT):
            yield from compare_values("fallback_round_count", count, state.round_count)
            yield from compare_values("the lasting fallback_reason", reason, state.reason)
        if follows_restore or (count and count == self._possible_count):
            for (_, number), dispute in self._disputes.items():
                dispute.is_certain &= number > self._waived_round
        state.round_count, state.cause = count, reason

    def _check_refutations(self, record: RoundRecord) -> Iterator[str]:
        """Check that rounds fall back exactly while a refuted sample awaits its audit."""
        body, unsettled = record.body, FallbackReason.UNSETTLED_REFUTATION
        if body.opening.fallback_round_count:
            return
        refuted = {key: item for key, item in self._disputes.items() if item.is_refuted}
        certain_ids = {key for key, item in refuted.items() if item.is_certain}
        expected: list[FallbackReason | None] = [unsettled] if refuted else []
        expected += [] if certain_ids else [None]
        if (reason := body.opening.fallback_reason) not in expected:
            yield f"the opening's fallback_reason is {reason}, expected {expected[0]}"
        targets = (audit.target for audit in body.audits if audit.is_passed)
        certain_ids -= {(target.shard.worker, target.round_number) for target in targets}
        is_cleared = record.header.fallback_reason is not unsettled and has_unreplayed_keys(body)
        if certain_ids and is_cleared and record.header.abandon_reason is None:
            yield f"the round must fall back until an audit clears {min(certain_ids)[0]}"

    def _finish_round(self, record: RoundRecord) -> None:
        body, state, parameters = record.body, self._state, record.body.opening.parameters
        accusers = (key for audit in body.audits for key in audit.false_accusers)
        state.finish_round(has_reveals=record.header.reveal_count > 0, false_accusers=accusers)
        self._disputes.update(_list_disputes(body))
        failed_keys = {audit.target.shard.worker for audit in body.audits if not audit.is_passed}
        for target in (audit.target for audit in body.audits if audit.is_passed):
            if target.shard.worker not in failed_keys:
                self._disputes.pop((target.shard.worker, target.round_number), None)
        self._waived_round, excluded = parameters.last_waived_round, set(state.excluded_auditors)
        for (key, number), dispute in list(self._disputes.items()):
            if key in failed_keys or number <= self._waived_round:
                self._possible_count = parameters.fallback_rounds
            if key in failed_keys and self._disputes.pop((key, number)).is_certain:
                state.start_fallback(parameters, FallbackReason.FAILED_AUDIT)
            dispute.is_certain &= not excluded.issuperset(dispute.accusations)


def _decode_replays(reports: tuple[Signed[Report], ...]) -> dict[PublicKey, Row]:
    """Omit malformed reports, which the checks of their own round have reported."""
    valid = (item for item in reports if are_rows_valid(item.body.values, (1, AUDIT_VALUE_COUNT)))
    return {report.key: decode_replay(report) for report in valid}


def _list_disputes(body: RoundBody) -> Iterator[tuple[UpdateId, _Dispute]]:
    verdicts = {update.commit.key: update.replay for update in body.updates}
    tolerance = body.opening.parameters.audit_tolerance
    for sample in body.evidence.samples:
        if (verdict := verdicts.get(sample.worker)) and verdict.is_contradicted and sample.sketch:
            accusations = {
                key: row
                for key, row in _decode_replays(sample.reports).items()
                if not is_replay_matching(tolerance, row, sample.sketch)
            }
            dispute = _Dispute(verdict is ReplayVerdict.REFUTED, accusations)
            yield (sample.worker, body.opening.round_number), dispute


def _check_accusers(body: RoundBody, audit: AuditResult, dispute: _Dispute | None) -> Iterator[str]:
    """Check that `false_accusers` are those whose replays differ from the audit's."""
    expected: tuple[PublicKey, ...] = ()
    if dispute and audit.is_passed and (dispute.is_certain or audit.false_accusers):
        tolerance = audit.tolerance
        tolerance = body.opening.parameters.audit_tolerance if tolerance is None else tolerance
        replays = (item for item in body.evidence.audits if item.shard == audit.target.shard)
        rows = [row for item in replays for row in _decode_replays(item.reports).values()]
        expected = tuple(
            key
            for key, accusation in dispute.accusations.items()
            if rows and is_accusation_false(tolerance, accusation, compute_median(rows))
        )
    name = f"the false_accusers of {audit.target.shard.worker}"
    yield from compare_values(name, audit.false_accusers, expected)
