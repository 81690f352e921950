"""Checks a round's audits, losses and pay against its signed answers."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

from msgspec import UNSET

from hearthline.compat.v4.answer_checks import (
    AnswerChecker,
    decode_report,
    iterate_paid_answers,
    list_suspended,
    require_evidence,
    run_checks,
    run_task_checks,
)
from hearthline.compat.v4.committees import (
    AUDIT_VALUE_COUNT,
    EVALUATION_VOTE_INDEX,
    compute_failure_margin,
    compute_max_suspended_count,
    compute_medians,
    compute_step_losses,
    compute_step_part_count,
    convert_auditor_order,
    is_replay_matching,
    list_auditor_order,
    list_steps,
)
from hearthline.compat.v4.genesis import ModelSpec
from hearthline.compat.v4.input_digests import compute_audit_input_digest
from hearthline.compat.v4.messages import Answers, AuditEvidence, AuditResult, Evidence, Shard
from hearthline.compat.v4.records import RoundBody, RoundRecord
from hearthline.compat.v4.score_checks import ScoreChecker
from hearthline.protocol.crypto import Digest, PublicKey, Seed, Signed, is_signature_valid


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
        """
        signers, draw = {self._indexes.get(report.key, -1) for report in audit.reports}, audit.draw
        if not draw or draw.round_number not in self._rounds or len(signers) >= self.majority:
            return len(signers)
        keys = list_auditor_order(*self._rounds[draw.round_number], draw.offset)
        order = convert_auditor_order(keys, self._indexes)
        end = max((index for index, item in enumerate(order) if item in signers), default=0)
        return max(0, len(signers) - len(set(order[:end]) - signers - self._suspended))

    def compute_min_count(self, result: AuditResult) -> int:
        """Return the least count with which any key's audit can have `result`."""
        parameters = self._opening.parameters
        if result.is_passed and result.target.round_number < self._opening.round_number:
            return min(parameters.audit_size, parameters.first_audit_size, self.majority)
        return min(compute_failure_margin(parameters), self.majority)


class AuditChecker(AnswerChecker):
    """Checks the audits that ended in one round."""

    def __init__(self, spec: ModelSpec, record: RoundRecord) -> None:
        super().__init__(spec, record)
        rounds = {self._opening.round_number: (self._body.seed, self._opening.validators)}
        self._counter = ReplayCounter(self._body, rounds)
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
        if self._opening.protocol_rules.fixes_auditor_order:
            numbers = range(audit.round_number, self._opening.round_number + 1)
            require_evidence(audit.draw and audit.draw.round_number in numbers, "it has no draw")
        rows = [decode_report(item, (1, AUDIT_VALUE_COUNT)) for item in audit.reports]
        self._replays[key] = (self._counter.count_replays(audit), compute_medians(rows)[0].tolist())

    def _check_audit_results(self) -> None:
        parameters = self._parameters
        for result in self._body.audits:
            target = result.target
            name = f"the audit of {target.shard.worker} in round {target.round_number}"
            count, row = self._replays.pop((target.round_number, target.shard), (0, []))
            require_evidence(
                count >= self._counter.compute_min_count(result),
                f"{name} has only {count} signed replays beyond its other drawn auditors",
            )
            tolerance = (
                parameters.audit_tolerance if result.tolerance is UNSET else result.tolerance
            )
            is_passed = is_replay_matching(tolerance, tuple(row), target.sketch)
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


def find_evidence_problems(pool_id: Digest, spec: ModelSpec, record: RoundRecord) -> list[str]:
    """Return each result of `record` that the validators drawn for it have not signed."""
    body = record.body
    if [result.key for result in body.validators] != list(body.opening.validators):
        return ["the validators' results are not those of the opening's validators"]
    if record.header.abandon_reason is None and body.validators:
        return list(_iterate_problems(pool_id, spec, record))
    has_outcomes = (
        body.audits
        or record.header.step_losses
        or any(update.measurement for update in body.updates)
        or any(result.pay_units for result in body.validators)
    )
    return ["an abandoned round has measurements, audits, losses or pay"] if has_outcomes else []


def _iterate_problems(pool_id: Digest, spec: ModelSpec, record: RoundRecord) -> Iterator[str]:
    evidence = record.body.evidence
    of_audits = Evidence(audits=evidence.audits, penalized_reports=evidence.penalized_reports)
    if not record.body.score_batches and evidence != of_audits:
        yield "the round has no score batch, but evidence other than of audits"
        return
    yield from ScoreChecker(spec, record).iterate_problems()
    yield from AuditChecker(spec, record).iterate_problems()
    yield from _TotalsChecker(spec, record).iterate_problems(pool_id)


class _TotalsChecker(AnswerChecker):
    def iterate_problems(self, pool_id: Digest) -> Iterator[str]:
        yield from run_checks(
            self._check_step_losses, self._check_evaluation_loss, lambda: self._check_pay(pool_id)
        )

    def _decode_loss(self, answers: Answers, vote_index: int, input_digest: Digest) -> int:
        order = self._draws.iterate_loss_voters(vote_index)
        return int(self._decode_vote(answers, order, input_digest, (1, 1))[0, 0])

    def _check_step_losses(self) -> None:
        evidence, steps = self._evidence, list_steps(self._opening)
        part_count = compute_step_part_count(self._spec, self._opening)
        count = len(steps) * part_count if any(item.weight for item in self._body.updates) else 0
        require_evidence(
            len(evidence.steps) == count, f"{len(evidence.steps)} step votes, expected {count}"
        )
        losses = []
        for index, answers in enumerate(evidence.steps):
            step, part = steps[index // part_count], (index % part_count, part_count)
            input_digest = self._input_digests.compute_step_input_digest(
                self._body.step_batch, evidence.mean, step, part
            )
            losses.append(self._decode_loss(answers, index, input_digest))
        expected = compute_step_losses(steps, losses) if losses else ()
        require_evidence(
            self._header.step_losses == expected, f"the signed step losses are {expected}"
        )

    def _check_evaluation_loss(self) -> None:
        loss = None
        if answers := self._evidence.evaluation:
            input_digest = self._input_digests.compute_evaluation_input_digest()
            loss = self._decode_loss(answers, EVALUATION_VOTE_INDEX, input_digest)
        require_evidence(
            self._header.evaluation_loss == loss, f"the signed evaluation loss is {loss}"
        )

    def _check_pay(self, pool_id: Digest) -> None:
        number = self._opening.round_number
        is_current = all(claim.body.round_number == number for claim in self._evidence.sums)
        require_evidence(is_current, "a sum belongs to another round")
        pay_units: Counter[PublicKey] = Counter()
        seen = set()
        for answer, units in iterate_paid_answers(
            self._spec, self._opening, self._rules, self._evidence
        ):
            identity = (answer.key, answer.body.round_number, answer.body.task_id)
            name = f"the answer of {answer.key} to task {answer.body.task_id}"
            require_evidence(identity not in seen, f"{name} is counted twice")
            message = Signed(answer.body, answer.key, answer.signature)
            require_evidence(
                is_signature_valid(pool_id, message), f"{name} has an invalid signature"
            )
            seen.add(identity)
            pay_units[answer.key] += units
        for result in self._body.validators:
            expected = 0 if result.suspension_reason else pay_units[result.key]
            require_evidence(
                result.pay_units == expected, f"{result.key} has earned {expected} pay units"
            )
        limit = compute_max_suspended_count(len(self._indexes))
        require_evidence(
            len(self._suspended) <= limit, f"more than {limit} validators are suspended"
        )
