"""Checks a final round's audit results against the signed replays."""

from collections.abc import Iterator, Mapping, Sequence

from hearthline.protocol.committees import audits
from hearthline.protocol.committees.answer_checks import (
    AnswerChecker,
    decode_report,
    require_evidence,
    run_checks,
    run_task_checks,
)
from hearthline.protocol.committees.audit_draws import (
    convert_auditor_order,
    derive_state_seed,
    list_auditor_order,
)
from hearthline.protocol.committees.input_digests import compute_audit_input_digest
from hearthline.protocol.committees.penalties import list_suspended
from hearthline.protocol.committees.records import (
    AuditEvidence,
    AuditResult,
)
from hearthline.protocol.committees.votes import MATCH_DISTANCE, Row, compute_median
from hearthline.protocol.crypto import Digest, PublicKey, Seed, is_signature_valid
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundBody, RoundRecord
from hearthline.protocol.shards import Shard, derive_shard_seed


class ReplayCounter:
    """Counts the replays in `body` as their votes did. `rounds` has (seed, validators) by round."""

    def __init__(
        self, body: RoundBody, rounds: Mapping[int, tuple[Seed, Sequence[PublicKey]]]
    ) -> None:
        self._opening, self._rounds = body.opening, rounds
        self._indexes = {key: index for index, key in enumerate(body.opening.validators)}
        self._suspended = list_suspended(body)
        self.majority = (len(self._indexes) - len(self._suspended)) // 2 + 1

    def count_replays(self, audit: AuditEvidence) -> int:
        """Return the signers' margin over the other validators that were drawn before one of them.

        All replays count if they are a majority of the pool, or if their draw is not in `rounds`.
        A majority of the validators without a copy counts like one of all.
        """
        excluded = self._suspended.union(self._indexes.get(item.key, -1) for item in audit.copies)
        signers, draw = {self._indexes.get(report.key, -1) for report in audit.reports}, audit.draw
        if 2 * len(signers) > len(self._indexes) - len(excluded):
            return max(len(signers), self.majority)
        if not draw or draw.round_number not in self._rounds:
            return len(signers)
        keys = list_auditor_order(*self._rounds[draw.round_number], draw.offset)
        order = convert_auditor_order(keys, self._indexes)
        end = max((index for index, item in enumerate(order) if item in signers), default=0)
        return max(0, len(signers) - len(set(order[:end]) - signers - excluded))

    def is_state_seed_valid(self, audit: AuditEvidence) -> bool:
        """Return whether `state_seed` follows from the draw's round, if that is in `rounds`."""
        if audit.round_number == self._opening.round_number:
            return audit.state_seed is None
        if not audit.draw or audit.draw.round_number not in self._rounds:
            return audit.state_seed is not None
        is_later = audit.draw.round_number > audit.round_number
        seed, _ = self._rounds[audit.draw.round_number]
        return is_later and audit.state_seed == derive_state_seed(seed)

    def compute_min_count(self, result: AuditResult) -> int:
        """Return the least count with which any key's audit can have `result`."""
        parameters = self._opening.parameters
        if result.is_passed and result.target.round_number < self._opening.round_number:
            return min(parameters.audit_size, parameters.first_audit_size, self.majority)
        return min(audits.compute_failure_margin(parameters), self.majority)


class AuditChecker(AnswerChecker):
    """Checks the audits that ended in one round."""

    def __init__(self, pool_id: Digest, spec: ModelSpec, record: RoundRecord) -> None:
        super().__init__(spec, record)
        self._pool_id = pool_id
        rounds = {self._opening.round_number: (self._body.seed, self._opening.validators)}
        self._counter = ReplayCounter(self._body, rounds)
        self._updates = {update.commit.key: update for update in self._body.updates}
        self._replays: dict[tuple[int, Shard], tuple[int, list[Row]]] = {}

    def iterate_problems(self) -> Iterator[str]:
        """Yield each audit whose result its auditors have not signed."""
        yield from run_task_checks("replay", self._check_replays, zip(self._evidence.audits))
        yield from run_checks(self._check_audit_results)

    def _check_replays(self, audit: AuditEvidence) -> None:
        key, input_digest = (
            (audit.round_number, audit.shard),
            compute_audit_input_digest(audit.round_number, audit.shard, audit.state_seed),
        )
        require_evidence(audit.reports and key not in self._replays, "it is empty or repeated")
        reports = audit.reports + audit.copies
        self._check_signers(reports, set(self._indexes.values()), lambda _: input_digest)
        for report in audit.copies:  # the check of the pay covers only the matching replays
            is_signed = is_signature_valid(self._pool_id, report)
            require_evidence(is_signed, f"the copy by {report.key} has an invalid signature")
        numbers = range(audit.round_number, self._opening.round_number + 1)
        require_evidence(audit.draw and audit.draw.round_number in numbers, "it has no draw")
        require_evidence(self._counter.is_state_seed_valid(audit), "its state_seed is wrong")
        shape = (1, audits.AUDIT_VALUE_COUNT)
        rows = [tuple(decode_report(item, shape)[0].tolist()) for item in audit.reports]
        if audit.round_number == self._opening.round_number:
            self._check_own_shard(audit.shard)
        self._replays[key] = (self._counter.count_replays(audit), rows)

    def _check_own_shard(self, shard: Shard) -> None:
        key = shard.worker
        expected = key in self._updates and Shard(
            key,
            derive_shard_seed(self._body.seed, key),
            self._updates[key].commit.body.sequence_count,
        )
        require_evidence(shard == expected, "it replays no shard that the round has committed")

    def _check_audit_results(self) -> None:
        parameters = self._parameters
        for result in self._body.audits:
            target = result.target
            name = f"the audit of {target.shard.worker} in round {target.round_number}"
            count, rows = self._replays.pop((target.round_number, target.shard), (0, []))
            require_evidence(
                count >= self._counter.compute_min_count(result),
                f"{name} has only {count} signed replays beyond its other drawn auditors",
            )
            tolerance = parameters.audit_tolerance if result.tolerance is None else result.tolerance
            _check_agreement(name, tolerance, rows)
            is_passed = audits.is_replay_matching(tolerance, compute_median(rows), target.sketch)
            require_evidence(
                is_passed == result.is_passed, f"{name} contradicts its signed replays"
            )
        # Only a vote on an update that was not revealed ends without a result.
        min_count = min(audits.compute_failure_margin(parameters), self._counter.majority)
        for (number, shard), (count, rows) in self._replays.items():
            name = f"the replays of {shard.worker} in round {number}"
            is_own = number == self._opening.round_number
            is_unrevealed = is_own and self._updates[shard.worker].reveal is None
            require_evidence(is_unrevealed, f"{name} have no result")
            require_evidence(count >= min_count, f"{name} lead by {count}, expected {min_count}")
            _check_agreement(name, parameters.audit_tolerance, rows)


def _check_agreement(name: str, audit_tolerance: float, rows: Sequence[Row]) -> None:
    """Require that all `rows` match one of them. A vote compares each pair in one direction."""
    is_close = audits.build_replay_comparator(audit_tolerance)
    do_match = any(
        all(
            is_close(row, center, MATCH_DISTANCE) or is_close(center, row, MATCH_DISTANCE)
            for row in rows
        )
        for center in rows
    )
    require_evidence(do_match, f"{name}: the counted replays do not match")
