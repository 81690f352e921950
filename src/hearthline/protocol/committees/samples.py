"""A sample: the replays of one eligible key's shard by a fixed set of auditors."""

from collections.abc import Sequence, Set

from hearthline.protocol.committees.audits import (
    AUDIT_VALUE_COUNT,
    decode_replay,
    is_replay_matching,
)
from hearthline.protocol.committees.entries import ReportEntry, SumEntry
from hearthline.protocol.committees.input_digests import compute_audit_input_digest
from hearthline.protocol.committees.messages import Report, SumClaim, are_rows_valid
from hearthline.protocol.committees.records import SampleDispute, SampleEvidence
from hearthline.protocol.committees.registry import OpenTask, TaskRegistry
from hearthline.protocol.committees.sample_rules import judge_sample
from hearthline.protocol.committees.tasks import AuditTask
from hearthline.protocol.crypto import Signed
from hearthline.protocol.scoring.decisions import ReplayVerdict
from hearthline.protocol.shards import Shard


class Sample(OpenTask):
    """Collects its auditors' sketches. An absent one is not replaced: a replay takes too long."""

    def __init__(
        self, registry: TaskRegistry, shard: Shard, auditors: Sequence[int], min_delay_ms: int
    ) -> None:
        super().__init__(registry, iter(auditors))
        self.shard = shard
        self._min_delay_ms = min_delay_ms
        self._reports: list[Signed[Report]] = []
        self._auditor_count = len(auditors)
        self._tolerance = registry.parameters.audit_tolerance
        self._input_digest = compute_audit_input_digest(registry.opening.round_number, shard)
        self.extend_draws(len(auditors))

    def compute_verdict(self, sketch: bytes) -> ReplayVerdict:
        """Return the verdict of the answers so far on the update with `sketch`."""
        rows = list(map(decode_replay, self._reports))
        return judge_sample(self._tolerance, self._auditor_count, rows, sketch)

    def build_dispute(self, sketch: bytes) -> SampleDispute:
        """Return the reports that contradict the update with `sketch`."""
        accusations = tuple(
            report
            for report in self._reports
            if not is_replay_matching(self._tolerance, decode_replay(report), sketch)
        )
        return SampleDispute(self.compute_verdict(sketch) is ReplayVerdict.REFUTED, accusations)

    def build_evidence(self, sketch: bytes | None) -> SampleEvidence:
        """Return all answers. `sketch` is None if the update was not revealed."""
        return SampleEvidence(
            self.shard.worker, self.shard.sequence_count, sketch, tuple(self._reports)
        )

    def count_missing(self, absent: Set[int]) -> int:
        """Return 0, since the auditors are fixed."""
        return 0

    def publish_assignment(self, validator: int) -> None:
        """Publish the task, which a replay of the whole shard has been announced for."""
        number = self.registry.opening.round_number
        task = AuditTask(self.task_id, number, self.shard, self._min_delay_ms)
        self.registry.publish_event((validator,), task)

    def is_answer_valid(self, validator: int, answer: Report | SumClaim) -> bool:
        """Accept a report of the two sketches."""
        return (
            isinstance(answer, Report)
            and answer.input_digest == self._input_digest
            and are_rows_valid(answer.values, (1, AUDIT_VALUE_COUNT))
        )

    def add_answer(self, validator: int, entry: ReportEntry | SumEntry) -> None:
        """Keep the signed report."""
        assert isinstance(entry, ReportEntry)
        self._reports.append(entry.message)
        if len(self._reports) == self._auditor_count:
            self.close_task()
