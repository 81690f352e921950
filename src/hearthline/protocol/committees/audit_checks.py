"""Checks a final round's audit results against the signed replays."""

from collections.abc import Iterator

from msgspec import UNSET

from hearthline.protocol.committees import audits
from hearthline.protocol.committees.agreement import compute_medians
from hearthline.protocol.committees.answer_checks import (
    AnswerChecker,
    decode_report,
    require_evidence,
    run_checks,
    run_task_checks,
)
from hearthline.protocol.committees.input_digests import compute_audit_input_digest
from hearthline.protocol.committees.records import (
    AuditEvidence,
)
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundRecord
from hearthline.protocol.shards import Shard


class AuditChecker(AnswerChecker):
    """Checks the audits that ended in one round."""

    def __init__(self, spec: ModelSpec, record: RoundRecord) -> None:
        super().__init__(spec, record)
        self._replays: dict[tuple[int, Shard], tuple[int, list[int]]] = {}

    def iterate_problems(self) -> Iterator[str]:
        """Yield each audit whose result its auditors have not signed."""
        yield from run_task_checks("replay", self._check_replays, zip(self._evidence.audits))
        yield from run_checks(self._check_audit_results)

    def _check_replays(self, audit: AuditEvidence) -> None:
        key, input_digest = (
            (audit.round_number, audit.shard),
            compute_audit_input_digest(audit.round_number, audit.shard),
        )
        require_evidence(audit.reports and key not in self._replays, "it is empty or repeated")
        self._check_signers(audit.reports, set(self._indexes.values()), lambda _: input_digest)
        rows = [decode_report(item, (1, audits.AUDIT_VALUE_COUNT)) for item in audit.reports]
        self._replays[key] = (len(rows), compute_medians(rows)[0].tolist())

    def _check_audit_results(self) -> None:
        parameters = self._parameters
        for result in self._body.audits:
            target = result.target
            name = f"the audit of {target.shard.worker} in round {target.round_number}"
            count, row = self._replays.pop((target.round_number, target.shard), (0, []))
            margin = audits.compute_failure_margin(parameters)
            if result.is_passed and target.round_number < self._opening.round_number:
                margin = min(parameters.audit_size, parameters.first_audit_size)
            require_evidence(
                count >= min(margin, self._majority), f"{name} has only {count} signed replays"
            )
            tolerance = (
                parameters.audit_tolerance if result.tolerance is UNSET else result.tolerance
            )
            is_passed = audits.is_replay_matching(tolerance, tuple(row), target.sketch)
            require_evidence(
                is_passed == result.is_passed, f"{name} contradicts its signed replays"
            )
        revealed_keys = {update.commit.key for update in self._body.updates if update.reveal}
        for number, shard in self._replays:
            is_unrevealed = (
                number == self._opening.round_number and shard.worker not in revealed_keys
            )
            require_evidence(
                is_unrevealed, f"the replays of {shard.worker} in round {number} have no result"
            )
