"""Checks a final round's sample, its updates' verdicts and its fallback."""

from collections.abc import Iterator

from hearthline.protocol.arithmetic.sketch import SKETCH_SIZE
from hearthline.protocol.committees.answer_checks import (
    AnswerChecker,
    decode_report,
    require_evidence,
    run_checks,
    run_task_checks,
)
from hearthline.protocol.committees.audit_draws import list_auditor_order
from hearthline.protocol.committees.audits import AUDIT_VALUE_COUNT
from hearthline.protocol.committees.input_digests import compute_audit_input_digest
from hearthline.protocol.committees.records import AuditTarget, ConfirmedVote, SampleEvidence
from hearthline.protocol.committees.replays import count_covered_updates, count_vote_replays
from hearthline.protocol.committees.sample_rules import (
    draw_keys,
    find_confirming_rows,
    iterate_sample_auditors,
    judge_sample,
    plan_samples,
)
from hearthline.protocol.crypto import Digest, is_signature_valid
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundBody, RoundRecord
from hearthline.protocol.scoring.decisions import FallbackReason, ReplayVerdict, Standing
from hearthline.protocol.shards import Shard, derive_shard_seed


def list_sample_targets(body: RoundBody) -> list[AuditTarget]:
    """Return the revealed updates of the sample and of confirmed votes, with their sketches."""
    number = body.opening.round_number
    votes = [AuditTarget(number, item.shard, item.sketch) for item in body.evidence.confirmed_votes]
    return votes + [
        AuditTarget(number, _build_shard(body, sample), sample.sketch)
        for sample in body.evidence.samples
        if sample.sketch is not None
    ]


def list_unsigned_facts(body: RoundBody) -> list[str]:
    """Return what the round's sample depends on, and only the operator has observed."""
    if not (samples := body.evidence.samples):
        return []
    plan = plan_samples(body.opening.parameters, len(body.opening.validators))
    missing_count = sum(plan.auditor_count - len(item.reports) for item in samples if item.sketch)
    late_count = sum(update.standing is Standing.LATE for update in body.updates)
    counts = {
        "replays of samples are missing because their auditors did not answer": missing_count,
        "vetted keys reserved after the cutoff": late_count,
        "keys reserved without committing": len(body.idle_slots),
    }
    return [f"that {count} {text}" for text, count in counts.items() if count]


def _build_shard(body: RoundBody, sample: SampleEvidence) -> Shard:
    return Shard(sample.worker, derive_shard_seed(body.seed, sample.worker), sample.sequence_count)


class SampleChecker(AnswerChecker):
    """Checks the replays of the round's own updates, and whether they certify the others."""

    def __init__(self, pool_id: Digest, spec: ModelSpec, record: RoundRecord) -> None:
        super().__init__(spec, record)
        self._pool_id = pool_id
        self._updates = {update.commit.key: update for update in self._body.updates}
        self._sampled_keys = {sample.worker for sample in self._evidence.samples}
        self._plan = plan_samples(self._parameters, len(self._indexes))
        self._covered_count = count_covered_updates(self._parameters, len(self._indexes))
        self._is_replayed = self._opening.procedure.mode == "replayed"
        self._is_covered = len(self._updates) <= self._covered_count and not self._sampled_keys

    def iterate_problems(self) -> Iterator[str]:
        """Yield each verdict that the drawn auditors have not signed, and a wrong fallback."""
        auditors = iterate_sample_auditors(self._body.seed, self._opening)
        samples = zip(self._evidence.samples, auditors, strict=False)
        yield from run_task_checks("sample", self._check_sample, samples)
        votes = zip(self._evidence.confirmed_votes)
        yield from run_task_checks("confirmed vote", self._check_confirmed_vote, votes)
        yield from run_checks(self._check_draw, self._check_votes, self._check_fallback)

    def _check_draw(self) -> None:
        standings = self._body.list_standings()
        eligible_keys = [key for key, item in standings.items() if item is Standing.ELIGIBLE]
        keys, expected = [sample.worker for sample in self._evidence.samples], []
        # The other keys may have got their slots after the cutoff.
        had_room = not keys and len(eligible_keys) <= self._covered_count
        if self._is_replayed and len(standings) > self._covered_count and not had_room:
            expected = draw_keys(self._body.seed, "sample", eligible_keys, self._plan.sample_count)
        if len(self._updates) <= self._covered_count and self._updates.keys().isdisjoint(expected):
            expected = []
        require_evidence(
            keys == expected, f"the sample is not the {len(expected)} keys that the seed draws"
        )

    def _check_sample(self, sample: SampleEvidence, auditors: tuple[int, ...]) -> None:
        if (update := self._updates.get(sample.worker)) is None:
            require_evidence(sample == SampleEvidence(sample.worker), "its key has not committed")
            return
        is_committed = sample.sequence_count == update.commit.body.sequence_count
        require_evidence(is_committed, "it replays another shard than the committed one")
        shard = _build_shard(self._body, sample)
        input_digest = compute_audit_input_digest(self._opening.round_number, shard)
        self._check_signers(sample.reports, set(auditors), lambda _: input_digest)
        shape = (1, AUDIT_VALUE_COUNT)
        rows = [tuple(decode_report(item, shape)[0].tolist()) for item in sample.reports]
        for report in sample.reports:  # the check of the pay covers only the agreeing ones
            is_signed = is_signature_valid(self._pool_id, report)
            require_evidence(is_signed, f"the replay by {report.key} has an invalid signature")
        size = None if sample.sketch is None else len(sample.sketch)
        require_evidence(
            size == (SKETCH_SIZE if update.reveal else None),
            "it must have a sketch exactly if its update has a reveal",
        )
        verdict = None
        if sample.sketch is not None:
            tolerance = self._parameters.audit_tolerance
            verdict = judge_sample(tolerance, len(auditors), rows, sample.sketch)
        require_evidence(
            update.replay is verdict,
            f"the signed replays of {sample.worker} give {verdict}, not {update.replay}",
        )

    def _check_confirmed_vote(self, vote: ConfirmedVote) -> None:
        key, validators = vote.shard.worker, self._opening.validators
        update = self._updates.get(key)
        is_confirmed = update is not None and update.replay is ReplayVerdict.CONFIRMED
        require_evidence(is_confirmed and key not in self._sampled_keys, "it confirms no update")
        assert update is not None
        shard = Shard(
            key, derive_shard_seed(self._body.seed, key), update.commit.body.sequence_count
        )
        require_evidence(vote.shard == shard, "it replays another shard than the committed one")
        require_evidence(len(vote.sketch) == SKETCH_SIZE, "its sketch has the wrong size")
        count = count_vote_replays(self._parameters, len(validators))
        require_evidence(0 <= vote.offset < len(validators), "its offset is out of range")
        auditors = list_auditor_order(self._body.seed, validators, vote.offset)[:count]
        input_digest = compute_audit_input_digest(self._opening.round_number, shard)
        self._check_signers(
            vote.reports, {self._indexes[item] for item in auditors}, lambda _: input_digest
        )
        shape = (1, AUDIT_VALUE_COUNT)
        rows = [tuple(decode_report(item, shape)[0].tolist()) for item in vote.reports]
        indexes = find_confirming_rows(self._parameters.audit_tolerance, count, rows, vote.sketch)
        require_evidence(0 < len(indexes) == len(rows), "too few of its first draws match")

    def _check_votes(self) -> None:
        """Check the verdict of each update outside the sample against the round's audits."""
        verdicts = {
            audit.target.shard.worker: audit.is_passed
            for audit in self._body.audits
            if audit.target.round_number == self._opening.round_number
        }
        confirmed_keys, vote_count = (
            {item.shard.worker for item in self._evidence.confirmed_votes},
            0,
        )
        number = self._opening.round_number
        voted_keys = {x.shard.worker for x in self._evidence.audits if x.round_number == number}
        is_distinct = len(confirmed_keys) == len(self._evidence.confirmed_votes)
        require_evidence(is_distinct, "an update has two confirmed votes")
        for key, update in self._updates.items():
            if key in self._sampled_keys:
                continue
            is_eligible = update.standing is Standing.ELIGIBLE
            may_have_vote = self._is_replayed
            may_have_vote &= not (self._sampled_keys and update.standing.is_vetted)
            vote_count += update.replay is not None or key in voted_keys
            if may_have_vote:
                voted_keys.discard(key)
            may_have_vote &= update.reveal is not None
            must_have_vote = may_have_vote and (self._is_covered or is_eligible)
            expected: list[ReplayVerdict | None] = [] if must_have_vote else [None]
            if may_have_vote and key in verdicts:
                expected = [ReplayVerdict.PASSED if verdicts.pop(key) else ReplayVerdict.FAILED]
            elif may_have_vote and key in confirmed_keys and update.standing.is_vetted:
                expected = [ReplayVerdict.CONFIRMED]
            elif may_have_vote:
                expected.append(ReplayVerdict.UNDECIDED)
            require_evidence(
                update.replay in expected,
                f"the replay of {key} is {update.replay}, expected {expected[0]}",
            )
        extra_keys = sorted(voted_keys.union(verdicts))
        require_evidence(not extra_keys, f"the round cannot have audited {extra_keys}")
        require_evidence(
            vote_count <= self._covered_count,
            f"{vote_count} updates have votes, but the budget covers {self._covered_count}",
        )

    def _check_fallback(self) -> None:
        """Only the earlier rounds show whether audits have cleared an unsettled refutation."""
        expected = [self._opening.fallback_reason or self._find_own_fallback()]
        if expected[0] is FallbackReason.UNSETTLED_REFUTATION:
            expected.append(self._find_own_fallback())
        if not has_unreplayed_keys(self._body):
            expected = [None]
        reason = self._header.fallback_reason
        require_evidence(reason in expected, f"fallback_reason is {reason}, expected {expected[0]}")

    def _find_own_fallback(self) -> FallbackReason | None:
        verdicts = [update.replay for update in self._body.updates if update.reveal]
        if ReplayVerdict.REFUTED in verdicts:
            return FallbackReason.REFUTED_SAMPLE
        if verdicts and verdicts.count(ReplayVerdict.CONFIRMED) < self._plan.min_confirmed_count:
            return FallbackReason.TOO_FEW_CONFIRMED
        return None


def has_unreplayed_keys(body: RoundBody) -> bool:
    """Return whether a fallback can take weight. Without a sample, each eligible key has a vote."""
    keys = {sample.worker for sample in body.evidence.samples}
    return bool(keys) and any(
        update.standing is Standing.ELIGIBLE and update.commit.key not in keys
        for update in body.updates
    )
