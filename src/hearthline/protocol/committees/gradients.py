"""The pooled gradient: one vote per held-out batch, and the mean of the agreed uploads."""

import functools

from hearthline.protocol.arithmetic.sketch import SKETCH_VALUE_COUNT
from hearthline.protocol.arithmetic.tensors import build_sum_header
from hearthline.protocol.committees.context import AttemptContext
from hearthline.protocol.committees.costs import count_gradient_tokens
from hearthline.protocol.committees.entries import ReportEntry, SumEntry
from hearthline.protocol.committees.input_digests import build_claim
from hearthline.protocol.committees.messages import Report, SumClaim
from hearthline.protocol.committees.sums import FileTerm, Sum, SumAssigner, SumLayout
from hearthline.protocol.committees.tasks import GradientTask, SumInput
from hearthline.protocol.committees.votes import (
    Row,
    Vote,
    VoteSpec,
    build_sketch_comparator,
    compute_penalty_margin,
    join_sketches,
)
from hearthline.protocol.crypto import Signed
from hearthline.protocol.genesis import BlobRef


class GradientVote(Vote):
    """Compares storage's sketches of the uploads, whose seed no validator knows."""

    def __init__(self, context: AttemptContext, batch_index: int) -> None:
        registry, batch = context.registry, context.score_batches[batch_index]
        compute_ms = registry.costs.estimate_compute_ms(count_gradient_tokens(registry.spec))
        vote_spec = VoteSpec(
            description=f"the gradient of score batch {batch_index}",
            build_task=functools.partial(GradientTask, batch_index=batch_index, batch=batch),
            input_digest=context.input_digests.compute_gradient_input_digest(batch),
            value_count=SKETCH_VALUE_COUNT,
            is_close=build_sketch_comparator(context.rules.gradient_tolerance),
            work_ms=compute_ms + context.download_ms,
        )
        order = context.draws.iterate_gradient_voters(batch_index, len(context.score_batches))
        super().__init__(registry, order, vote_spec)
        self._task = GradientTask(self.task_id, batch_index, batch)
        self.draw_missing(len(registry.keys))

    def get_required_margin(self, cluster: list[int]) -> int:
        """Return `committee_size`, or more if the result would penalize a validator."""
        parameters = self.registry.parameters
        margin = compute_penalty_margin(parameters.jury_size) if self.has_dissent(cluster) else 0
        return max(parameters.committee_size, margin)

    def is_answer_valid(self, validator: int, answer: Report | SumClaim) -> bool:
        """Accept the claim of an int16 vector."""
        spec, input_digest = self.registry.spec, self.vote_spec.input_digest
        _, size = build_sum_header(spec.value_count, "<i2")
        return isinstance(answer, SumClaim) and answer == build_claim(
            spec, answer.round_number, self._task, input_digest, answer.digest, size
        )

    def decode_answer(self, entry: ReportEntry | SumEntry) -> Row:
        """Return the values of the upload's sketch."""
        assert isinstance(entry, SumEntry)
        return join_sketches(entry.sketch)

    def list_counted_uploads(self) -> list[SumEntry]:
        """Return the counted uploads, the nearest to the result first."""
        median = self.result.row if self.result else ()

        def compute_distance(validator: int) -> int:
            return sum((a - b) ** 2 for a, b in zip(self.rows[validator], median, strict=True))

        entries = (self.entries[item] for item in sorted(self.counted, key=compute_distance))
        return [entry for entry in entries if isinstance(entry, SumEntry)]


class GradientPool:
    """Runs the gradient votes, then their sum."""

    def __init__(self, context: AttemptContext, assigner: SumAssigner) -> None:
        self.votes = [GradientVote(context, index) for index in range(len(context.score_batches))]
        self.total: Sum | None = None
        self._assigner = assigner

    def advance_gradient(self) -> BlobRef | None:
        """Count the votes, and return the pooled gradient once it is stored."""
        if self.total is not None:
            return self.total.entry.blob if self.total.entry else None
        if None not in [vote.advance_vote() for vote in self.votes]:
            count = self._assigner.registry.spec.value_count
            uploads = (vote.list_counted_uploads()[0] for vote in self.votes)
            terms = [FileTerm(SumInput(item.blob, 0, count), item.checksum) for item in uploads]
            self.total = Sum(self._assigner, SumLayout(0, count, divisor=len(terms)))
            self.total.set_terms(terms)
        return None

    def describe_progress(self) -> str:
        """Return what the pooled gradient is waiting for."""
        descriptions = (vote.describe_progress() for vote in self.votes if vote.result is None)
        return next(descriptions, "a validator to upload the pooled gradient")

    def build_evidence(self) -> tuple[tuple[Signed[SumClaim], ...], ...]:
        """Return the counted claims of each batch."""
        return tuple(
            tuple(entry.message for entry in vote.list_counted_uploads()) for vote in self.votes
        )
