"""Recomputes final rounds from their public records and stored updates."""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import AsyncIterator

import msgspec

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.storage import StorageClient
from hearthline.client.wire import BatchPurpose
from hearthline.compat.v4 import answer_checks as frozen_answers
from hearthline.compat.v4 import record_checks as frozen_checks
from hearthline.operations.connection import PoolClients
from hearthline.operations.credit_checks import list_equality_claims
from hearthline.operations.recomputation import (
    MissingBlobError,
    check_audit_targets,
    check_duplicates,
    fetch_recorded_blob,
    get_outputs,
    recompute_outputs,
)
from hearthline.operations.record_checks import (
    LedgerHistory,
    StoredRecord,
    find_stored_problems,
    follows_restore,
)
from hearthline.pool.held_out import decode_held_out_batch
from hearthline.protocol.committees.penalties import check_penalties
from hearthline.protocol.committees.sample_checks import list_sample_targets, list_unsigned_facts
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.genesis import Job
from hearthline.protocol.records import BatchId, PoolInfo, RoundBody, RoundHeader, RoundRecord

MAX_PROBLEM_COUNT = 20  # per round


class VerificationResult(msgspec.Struct, frozen=True):
    """The result of verifying one round. Without `problems`, all but `skipped_checks` passed."""

    round_number: int
    accepted_count: int
    model_digest: Digest
    is_model_checked: bool
    problems: list[str]
    abandon_reason: str | None
    protocol_version: int
    awarded_amount: int  # to workers
    vested_amount: int
    forfeited_amount: int
    passed_audit_count: int
    failed_audit_count: int
    pending_amount: int | None  # of all keys; None unless every earlier round was verified too
    refunded_amount: int = 0
    deferred_amount: int = 0
    released_amount: int = 0
    skipped_checks: list[str] = []
    job_number: int = 1


class RoundVerifier:
    """Verifies rounds of one pool. Unreachable nodes raise; they are not problems of a round."""

    def __init__(
        self, info: PoolInfo, coordinator: CoordinatorClient, storage: StorageClient
    ) -> None:
        self._connection = PoolClients(info, coordinator, storage)
        self._genesis = info.genesis
        self._genesis_json = info.genesis_json.encode()
        self._coordinator = coordinator
        self._jobs = {1: info.first_job}
        self._previous: StoredRecord | None = None
        self._ledger: LedgerHistory | None = None
        self._last_indexes: dict[int, int] = {}  # by segment index: its last used batch
        self._unread_round = 0  # the last round whose batches `_last_indexes` lacks

    async def verify_range(
        self, first_round: int, last_round: int, *, checks_model: bool = True
    ) -> AsyncIterator[VerificationResult]:
        """Verify the final rounds from `first_round` to `last_round`, inclusive."""
        await self._coordinator.get_header(last_round)  # raises unless the round is final
        headers = await self._coordinator.get_headers(first_round, last_round - first_round + 1)
        numbers = {header.round_number for header in headers} & set(range(first_round, last_round))
        await self._start_after(await self._connection.find_previous_round(first_round))
        for round_number in (*sorted(numbers), last_round):
            yield await self._verify_next_round(round_number, checks_model)

    async def verify_round(self, round_number: int) -> VerificationResult:
        """Check a round's record, and recompute its model from the updates."""
        await self._start_after(await self._connection.find_previous_round(round_number))
        return await self._verify_next_round(round_number, checks_model=True)

    async def _verify_next_round(self, round_number: int, checks_model: bool) -> VerificationResult:
        previous = self._previous
        stored = self._previous = await self._fetch_record(round_number)
        record, header = stored.view, stored.view.header
        job = await self._fetch_job(record.body)
        if previous and previous.view.header.job_number != job.number:
            self._last_indexes, self._unread_round = {}, 0
        resumed = await self._find_resumed_round(record, previous)
        found = find_stored_problems(self._genesis_json, stored, previous, job, resumed)
        if self._ledger is not None:
            found = itertools.chain(found, self._ledger.add_round(stored))
        problems = await asyncio.to_thread(lambda: list(itertools.islice(found, MAX_PROBLEM_COUNT)))
        if header.round_number != round_number:
            problems.append(f"the coordinator returned the record of round {header.round_number}")
        is_model_checked, skipped_checks = False, self._list_skipped_checks(stored)
        if previous and _has_other_start(record, previous.view.header):
            number = previous.view.header.round_number
            skipped_checks.append(f"that a restore lost the model or velocity of round {number}")
        try:
            await self._check_batches(record.body)
            await self._check_slashes(record.body)
            if checks_model and not problems:
                await self._check_model(stored)
                if count := await self._check_audit_targets(record):
                    skipped_checks.append(f"{count} audited updates that are no longer stored")
                is_model_checked = True
        except MissingBlobError as error:
            if round_number <= self._connection.info.storage_loss_round:
                skipped_checks.append(f"the files that a later restore has lost: {error}")
            else:
                problems.append(
                    f"{error}; a round past retention_rounds can be checked with --records-only"
                )
        except HearthlineError as error:
            if isinstance(error, RefusedError) and error.code.is_retryable:
                raise
            problems.append(str(error))
        if not is_model_checked:
            skipped_checks.append("the model, and the sketches on which the audits' results depend")
            if record.body.evidence.equal_updates:
                skipped_checks.append("that the updates listed in equal_updates are equal")
        return VerificationResult(
            round_number,
            header.accepted_count,
            header.model.digest,
            is_model_checked,
            problems,
            header.abandon_reason,
            header.protocol_version,
            header.worker_reward,
            header.vested_amount,
            header.forfeited_amount,
            header.passed_audit_count,
            header.failed_audit_count,
            self._ledger.pending.amounts.total() if self._ledger else None,
            header.refunded_amount,
            header.deferred_amount,
            header.released_amount,
            skipped_checks,
            header.job_number,
        )

    async def _find_resumed_round(
        self, record: RoundRecord, previous: StoredRecord | None
    ) -> RoundHeader | None:
        """Return the job's last round with the opening's model, if `previous` has other outputs."""
        if not (previous and _has_other_start(record, previous.view.header)):
            return None
        opening, last_number = record.body.opening, previous.view.header.round_number
        for header in reversed(await self._coordinator.get_headers(1, last_number)):
            if (number := header.round_number) <= last_number and header.model == opening.model:
                stored = await self._fetch_record(number)
                is_signed = stored.is_authentic(
                    self._connection.info.pool_id, self._genesis, number
                )
                if is_signed and stored.view.header.job_number == opening.job_number:
                    return stored.view.header
        return None

    def _list_skipped_checks(self, stored: StoredRecord) -> list[str]:
        if stored.view.header.protocol_version == 1:
            return ["the signatures of the pool and of the committees, which version 1 lacks"]
        checks = [
            "vested amounts, releases, refunds, first audits, auditors drawn in earlier rounds, "
            "standings, the lasting fallback and the budget; pass --first-round 1"
        ]
        if self._ledger is not None:
            checks = self._ledger.pending.list_skipped_checks()
        pool_id = self._connection.info.pool_id
        if stored.frozen:
            keys = frozen_answers.check_penalties(pool_id, stored.frozen).unchecked_keys
        else:
            keys = check_penalties(pool_id, stored.view).unchecked_keys
            checks += list_unsigned_facts(stored.view.body)
        header = stored.view.header
        checks += (
            f"that the cause {item.cause} extended the {item.phase} window by {item.duration_ms} ms"
            for item in header.extensions
        )
        if header.abandon_reason is not None:
            checks.append("that the round was overdue when it was abandoned")
        return checks + [f"the penalty of {key}, which no recorded vote shows" for key in keys]

    async def _check_slashes(self, body: RoundBody) -> None:
        """Compare each slash with the remaining stake, which an ejection has frozen."""
        results = [result for result in body.validators if result.slashed]
        if not results or body.opening.protocol_version == 1:
            return
        stakes, percent = (
            await self._coordinator.get_stakes(),
            body.opening.parameters.slash_percent,
        )
        for result in results:
            amount = result.slashed + (stakes[result.key].amount if result.key in stakes else 0)
            if result.slashed != amount * percent // 100:
                raise HearthlineError(
                    f"validator {result.key} lost {result.slashed}, not {percent}% of {amount}"
                )

    async def _check_audit_targets(self, record: RoundRecord) -> int:
        """Raise unless each replay judged a committed update. Return how many are not stored."""
        targets, missing_count = defaultdict(list), 0
        audited = (audit.target for audit in record.body.audits)
        for target in (*audited, *list_sample_targets(record.body)):
            targets[target.round_number].append(target)
        for number, round_targets in targets.items():
            body = record.body
            if number != record.header.round_number:
                stored = await self._fetch_record(number)
                if not stored.is_authentic(self._connection.info.pool_id, self._genesis, number):
                    raise HearthlineError(f"the pool did not sign the audited round {number}")
                body = stored.view.body
            spec = (await self._fetch_job(body)).model
            missing_count += await check_audit_targets(
                self._connection.storage, spec, body, round_targets
            )
        return missing_count

    async def _fetch_job(self, body: RoundBody) -> Job:
        """Return the job of a round. `find_stored_problems` compares it with the round's digest."""
        if (number := body.opening.job_number) not in self._jobs:
            self._jobs[number] = await self._coordinator.get_job(number)
        return self._jobs[number]

    async def _fetch_record(self, round_number: int) -> StoredRecord:
        try:
            return StoredRecord(await self._coordinator.get_record_json(round_number))
        except msgspec.DecodeError as error:
            raise HearthlineError(f"round {round_number} has an invalid record: {error}") from error

    async def _start_after(self, number: int) -> None:
        """Make the final round `number`, or the genesis if it is 0, the previous round."""
        if self._previous is None or self._previous.view.header.round_number != number:
            previous = self._previous = await self._fetch_record(number) if number else None
            self._ledger = None if previous else LedgerHistory()
            self._last_indexes, self._unread_round = {}, number

    async def _fetch_last_index(self, job_number: int, segment_index: int) -> int:
        """Return the index of the last used batch of a segment, or -1."""
        while segment_index not in self._last_indexes and self._unread_round:
            body = (await self._fetch_record(self._unread_round)).view.body
            if body.opening.job_number != job_number or segment_index >= len(body.opening.data):
                break
            self._last_indexes |= _list_exhausted_segments(body)
            for _, _, (index, batch_index) in reversed(_list_batches(body)):
                self._last_indexes.setdefault(index, batch_index)
            self._unread_round = await self._connection.find_previous_round(self._unread_round)
        return self._last_indexes.get(segment_index, -1)

    async def _check_batches(self, body: RoundBody) -> None:
        """Raise unless each held-out batch is under its segment's Merkle root, and fresh.

        Only a batch that the record lists as reused need not be fresh.
        """
        requests, number = _list_batches(body), body.opening.round_number
        job = await self._fetch_job(body)
        batches = await asyncio.gather(
            *(self._coordinator.get_batch(number, purpose, index) for purpose, index, _ in requests)
        )
        for (purpose, _, batch_id), batch in zip(requests, batches, strict=True):
            segment_index, batch_index = batch_id
            is_reused = batch_id in body.reused_batches
            # Fresh batches are used in order.
            if not is_reused and batch_index <= await self._fetch_last_index(
                job.number, segment_index
            ):
                raise HearthlineError(f"the {purpose} batch {batch_id} is not fresh")
            if (batch.segment_index, batch.batch_index) != batch_id:
                raise HearthlineError(f"the disclosed {purpose} batch is not batch {batch_id}")
            decode_held_out_batch(job.model, body.opening.data, batch)
            if not is_reused:
                self._last_indexes[segment_index] = batch_index
        self._last_indexes |= _list_exhausted_segments(body)

    async def _check_model(self, stored: StoredRecord) -> None:
        """Raise unless the accepted updates give the bytes of the published model and velocity."""
        storage, record = self._connection.storage, stored.view
        spec = (await self._fetch_job(record.body)).model
        for name, blob in get_outputs(record.header).items():
            await fetch_recorded_blob(storage, blob, f"the published {name}")
        if stored.frozen:
            pairs, indexes = frozen_checks.list_equality_claims(stored.frozen.body)
        else:
            pairs, indexes = list_equality_claims(record.body)
        await check_duplicates(storage, spec, record.body, pairs, indexes)
        if record.header.accepted_count:
            await recompute_outputs(storage, spec, record)


def _has_other_start(record: RoundRecord, previous: RoundHeader) -> bool:
    """Return whether `record` follows a restore, and lacks an output of `previous`."""
    opening = record.body.opening
    velocity = previous.velocity if opening.procedure.momentum else None
    is_other = (opening.model, opening.velocity) != (previous.model, velocity)
    is_same_job = opening.job_number == previous.job_number
    return is_other and is_same_job and follows_restore(record.header, previous)


def _list_exhausted_segments(body: RoundBody) -> dict[int, int]:
    """Return the last batch's index of each segment from which the round has reused a batch."""
    return {
        index: segment.held_out_batch_count - 1
        for index, segment in enumerate(body.opening.data)
        if any(segment_index == index for segment_index, _ in body.reused_batches)
    }


def _list_batches(body: RoundBody) -> list[tuple[BatchPurpose, int, BatchId]]:
    batches: list[tuple[BatchPurpose, int, BatchId]]
    batches = [("score", index, batch_id) for index, batch_id in enumerate(body.score_batches)]
    return [*batches, ("step", 0, body.step_batch)] if body.step_batch else batches
