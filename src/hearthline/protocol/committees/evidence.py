"""Checks a final round's measurements, audits, losses and pay against validators' signatures."""

from collections import Counter
from collections.abc import Callable, Iterator

from hearthline.protocol.committees import step_search
from hearthline.protocol.committees.answer_checks import (
    AnswerChecker,
    require_evidence,
    run_checks,
)
from hearthline.protocol.committees.audit_checks import AuditChecker
from hearthline.protocol.committees.committees import compute_max_suspended_count
from hearthline.protocol.committees.pay import PayRule, iterate_paid_answers
from hearthline.protocol.committees.records import (
    Answers,
    Evidence,
)
from hearthline.protocol.committees.sample_checks import SampleChecker
from hearthline.protocol.committees.score_checks import ScoreChecker
from hearthline.protocol.crypto import Digest, PublicKey, check_signatures
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundOpening, RoundRecord


def find_evidence_problems(
    pool_id: Digest,
    spec: ModelSpec,
    record: RoundRecord,
    pay_rule: PayRule = iterate_paid_answers,
    count_step_parts: Callable[
        [ModelSpec, RoundOpening], int
    ] = step_search.compute_step_part_count,
) -> list[str]:
    """Return each result of `record` that the validators drawn for it have not signed."""
    body = record.body
    if [result.key for result in body.validators] != list(body.opening.validators):
        return ["the validators' results are not those of the opening's validators"]
    if record.header.abandon_reason is None and body.validators:
        part_count = count_step_parts(spec, body.opening)
        return list(_iterate_problems(pool_id, spec, record, pay_rule, part_count))
    has_outcomes = (
        body.audits
        or record.header.step_losses
        or record.header.fallback_reason
        or any(update.measurement or update.replay for update in body.updates)
        or any(result.pay_units for result in body.validators)
    )
    return ["an abandoned round has measurements, audits, losses or pay"] if has_outcomes else []


def _iterate_problems(
    pool_id: Digest, spec: ModelSpec, record: RoundRecord, pay_rule: PayRule, part_count: int
) -> Iterator[str]:
    evidence = record.body.evidence
    of_audits = Evidence(audits=evidence.audits, penalized_reports=evidence.penalized_reports)
    if not record.body.score_batches and evidence != of_audits:
        yield "the round has no score batch, but evidence other than of audits"
        return
    yield from ScoreChecker(spec, record).iterate_problems()
    yield from AuditChecker(pool_id, spec, record).iterate_problems()
    yield from SampleChecker(pool_id, spec, record).iterate_problems()
    yield from _TotalsChecker(spec, record).iterate_problems(pool_id, pay_rule, part_count)


class _TotalsChecker(AnswerChecker):
    def iterate_problems(
        self, pool_id: Digest, pay_rule: PayRule, part_count: int
    ) -> Iterator[str]:
        yield from run_checks(
            lambda: self._check_step_losses(part_count),
            self._check_evaluation_loss,
            lambda: self._check_pay(pool_id, pay_rule),
        )

    def _decode_loss(self, answers: Answers, vote_index: int, input_digest: Digest) -> int:
        order = self._draws.iterate_loss_voters(vote_index)
        return int(self._decode_vote(answers, order, input_digest, (1, 1))[0, 0])

    def _check_step_losses(self, part_count: int) -> None:
        evidence, steps = self._evidence, step_search.list_steps(self._opening)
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
        expected = step_search.compute_step_losses(steps, losses) if losses else ()
        require_evidence(
            self._header.step_losses == expected, f"the signed step losses are {expected}"
        )

    def _check_evaluation_loss(self) -> None:
        loss = None
        if answers := self._evidence.evaluation:
            input_digest = self._input_digests.compute_evaluation_input_digest()
            loss = self._decode_loss(answers, step_search.EVALUATION_VOTE_INDEX, input_digest)
        require_evidence(
            self._header.evaluation_loss == loss, f"the signed evaluation loss is {loss}"
        )

    def _check_pay(self, pool_id: Digest, pay_rule: PayRule) -> None:
        number = self._opening.round_number
        is_current = all(claim.body.round_number == number for claim in self._evidence.sums)
        require_evidence(is_current, "a sum belongs to another round")
        pay_units: Counter[PublicKey] = Counter()
        seen = set()
        answers = list(pay_rule(self._spec, self._opening, self._rules, self._evidence))
        results = check_signatures(pool_id, [answer for answer, _ in answers])
        for (answer, units), is_signed in zip(answers, results, strict=True):
            identity = (answer.key, answer.body.round_number, answer.body.task_id)
            name = f"the answer of {answer.key} to task {answer.body.task_id}"
            require_evidence(identity not in seen, f"{name} is counted twice")
            require_evidence(is_signed, f"{name} has an invalid signature")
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
