"""Checks of the signed answers to one task, which all checks of a round's evidence share."""

import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial

from hearthline.protocol.committees.agreement import Rows, compute_medians
from hearthline.protocol.committees.draws import Draws
from hearthline.protocol.committees.input_digests import InputDigests
from hearthline.protocol.committees.messages import Report, decode_rows
from hearthline.protocol.committees.pay import SignedAnswer
from hearthline.protocol.committees.penalties import list_suspended
from hearthline.protocol.committees.records import (
    Answers,
)
from hearthline.protocol.crypto import Digest, Signed
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundRecord


class InvalidEvidenceError(Exception):
    """The answers to one task do not support the record."""


def require_evidence(condition: object, message: str) -> None:
    """Raise InvalidEvidenceError with `message` unless `condition` holds."""
    if not condition:
        raise InvalidEvidenceError(message)


def decode_report(report: Signed[Report], shape: tuple[int, int]) -> Rows:
    """Return the rows of `report`, which must have `shape`."""
    if (rows := decode_rows(report.body.values, shape)) is None:
        raise InvalidEvidenceError(f"the report of {report.key} does not have the shape {shape}")
    return rows


def run_checks(*checks: Callable[[], None], label: str = "evidence") -> Iterator[str]:
    """Yield the first problem of each of `checks`."""
    for check in checks:
        try:
            check()
        except InvalidEvidenceError as error:
            yield f"{label}: {error}"


def run_task_checks(
    name: str, check: Callable[..., None], argument_lists: Iterable[tuple[object, ...]]
) -> Iterator[str]:
    """Yield the first problem that `check` finds with each of `argument_lists`."""
    for index, arguments in enumerate(argument_lists):
        yield from run_checks(partial(check, *arguments), label=f"evidence of {name} {index}")


class AnswerChecker:
    """Base class that repeats the draws of the round in `record`."""

    def __init__(self, spec: ModelSpec, record: RoundRecord) -> None:
        self._spec, self._header, self._body = spec, record.header, record.body
        self._opening, self._evidence = record.body.opening, record.body.evidence
        self._parameters, self._rules = self._opening.parameters, record.body.challenge.rules
        keys = self._opening.validators
        self._indexes = {key: index for index, key in enumerate(keys)}
        self._draws = Draws(self._body.seed, self._parameters, len(keys), len(self._body.updates))
        self._input_digests = InputDigests(self._opening, self._body.challenge)
        self._suspended = list_suspended(self._body)
        self._majority = (len(keys) - len(self._suspended)) // 2 + 1

    def _check_signers(
        self,
        answers: Sequence[SignedAnswer],
        drawn: set[int],
        get_input_digest: Callable[[int], Digest],
    ) -> list[int]:
        """Return the signer of each of `answers`."""
        signers = [self._indexes.get(answer.key, -1) for answer in answers]
        require_evidence(len(set(signers)) == len(signers), "a validator has two answers")
        for signer, answer in zip(signers, answers, strict=True):
            require_evidence(signer in drawn, f"{answer.key} was not drawn for the task")
            require_evidence(
                answer.body.input_digest == get_input_digest(signer),
                f"{answer.key} signed other inputs",
            )
        return signers

    def _decode_reports(
        self,
        answers: Answers,
        drawn: Iterable[int],
        get_input_digest: Callable[[int], Digest],
        shape: tuple[int, int],
    ) -> dict[int, Rows]:
        """Return the rows of each signer."""
        signers = self._check_signers(answers.reports, set(drawn), get_input_digest)
        return {
            signer: decode_report(report, shape)
            for signer, report in zip(signers, answers.reports, strict=True)
        }

    def _list_draws(self, answers: Answers, order: Iterator[int], min_count: int) -> list[int]:
        count = min(max(answers.draw_count, min_count), len(self._indexes))
        return list(itertools.islice(order, count))

    def _decode_vote(
        self, answers: Answers, order: Iterator[int], input_digest: Digest, shape: tuple[int, int]
    ) -> Rows:
        """Return the medians of a majority vote."""
        drawn = self._list_draws(answers, order, self._parameters.jury_size)
        reports = self._decode_reports(answers, drawn, lambda _: input_digest, shape)
        count = len(set(drawn) - self._suspended) // 2 + 1
        require_evidence(
            len(reports) >= count, f"{len(reports)} validators signed, expected {count}"
        )
        return compute_medians(reports.values())
