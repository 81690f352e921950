"""Follows the models of a pool across rounds and jobs."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from typing import NamedTuple, TypeVar

from hearthline.operations.connection import PoolClients
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef, Job
from hearthline.protocol.records import RoundHeader

ResultT = TypeVar("ResultT")

_RETRY_INTERVAL_S = 1


class PublishedModel(NamedTuple):
    """A model of `job`. Its initial model has no header."""

    job: Job
    header: RoundHeader | None

    @property
    def round_number(self) -> int:
        """The round that published the model; 0 for the initial one, as in an export."""
        return self.header.round_number if self.header else 0

    @property
    def blob(self) -> BlobRef:
        """The adapter's file."""
        return self.header.model if self.header else self.job.initial_model


class ModelFollower:
    """Lists a pool's models. If `is_following`, it waits for new ones and outlasts outages."""

    def __init__(
        self, connection: PoolClients, is_following: bool, report_outage: Callable[[str], None]
    ) -> None:
        self._connection = connection
        self._is_following = is_following
        self._report_outage = report_outage

    async def retry_request(self, request: Callable[[], Awaitable[ResultT]]) -> ResultT:
        """Return the result of `request`, with the pool's current storage nodes."""
        coordinator, storage = self._connection.coordinator, self._connection.storage
        while True:
            try:
                await storage.follow_status(await coordinator.get_status(), coordinator)
                return await request()
            except RefusedError as error:
                if not (self._is_following and error.code.is_retryable):
                    raise
                self._report_outage(f"Retrying: {error}")
                await asyncio.sleep(_RETRY_INTERVAL_S)

    async def iterate_models(
        self, first_round: int | None, is_latest_only: bool
    ) -> AsyncIterator[PublishedModel]:
        """Yield each model that differs from the one before, from `first_round` or the latest on.

        With `is_latest_only`, omit those that are superseded by the time that they are due.
        """
        connection, job, blob = self._connection, None, None
        if first_round is None:
            first_round = await self.retry_request(connection.find_latest_round)
        if not first_round:
            job = connection.info.first_job
            blob = job.initial_model
            yield PublishedModel(job, None)
        next_round = max(first_round, 1)
        while headers := await self.retry_request(
            partial(self._fetch_headers, next_round, is_latest_only)
        ):
            for header in headers:
                if job and (job.number, blob) == (header.job_number, header.model):
                    continue
                # A restore can lose a job, whose number another one then gets.
                request = partial(connection.fetch_round_job, header.round_number)
                if (round_job := await self.retry_request(request)) != job:
                    has_missed_start = job is None or is_latest_only
                    job, blob = round_job, None
                    if not has_missed_start:
                        blob = job.initial_model
                        yield PublishedModel(job, None)
                if header.model != blob:
                    blob = header.model
                    yield PublishedModel(round_job, header)
            next_round = headers[-1].round_number + 1

    async def _fetch_headers(self, first_round: int, is_latest_only: bool) -> list[RoundHeader]:
        """Return the next headers from `first_round` on; a follower waits until there is one."""
        coordinator, version = self._connection.coordinator, None
        while True:
            version = (await coordinator.get_status(version)).version
            if is_latest_only:
                first_round = max(first_round, await self._connection.find_latest_round())
            headers = await coordinator.get_headers(first_round)
            if headers or not self._is_following:
                return headers
