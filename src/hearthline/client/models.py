"""Obtains each round's model, preferably by computing it from the round's mean.

The mean has half the bytes of the model, and exists before the step is chosen. It is unverified
input: only the digest of the final model decides whether the result is used.
"""

import asyncio
import logging
import time
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from hearthline.client.hedging import REQUEST_ERRORS, Attempt, cancel_task, compute_backoff_s
from hearthline.client.storage import StorageClient
from hearthline.protocol.arithmetic.merge import apply_momentum, apply_step
from hearthline.protocol.arithmetic.tensors import (
    build_mean_header,
    build_model_header,
    decode_mean,
    decode_model,
    decode_velocity,
)
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.records import RoundOpening

MEAN_STALL_TIMEOUT_S = 1.0  # without bytes once the model is needed, before it is downloaded

_MAX_BACKOFF_S = 8.0
_BLOCK_LENGTH = 2**16  # values; temporaries then stay in the CPU cache

_logger = logging.getLogger(__name__)


class HeldModel(NamedTuple):
    """A verified model. Its arrays are never modified, so followers may share them."""

    digest: Digest
    adapter: NDArray[np.float32]
    velocity: NDArray[np.int32] | None = None  # None unless it was computed with the model


class _MeanPrefetch:
    """Fetches the inputs of the model that follows `base` in the round of `opening`."""

    def __init__(
        self, storage: StorageClient, spec: ModelSpec, opening: RoundOpening, base: HeldModel
    ) -> None:
        self._storage = storage
        self._spec = spec
        self._opening = opening
        self._adapter = base.adapter
        self._velocity = base.velocity if opening.velocity else None
        self._attempt: Attempt | None = None  # the open request for the mean
        self.task = asyncio.create_task(self._fetch_inputs())

    async def compute_model(self, step: int) -> HeldModel | None:
        """Return the model at `step`, or None if the mean is neither here nor arriving."""
        if attempt := self._attempt:
            attempt.record_progress()
            while not self.task.done() and self._attempt is attempt:
                timeout_s = attempt.last_progress_s + MEAN_STALL_TIMEOUT_S - time.monotonic()
                if timeout_s <= 0:
                    break
                await asyncio.wait([self.task], timeout=timeout_s)
        if not self.task.done() or (mean := self.task.result()) is None:
            return None
        return await asyncio.to_thread(self._apply_mean, mean, step)

    def _apply_mean(self, mean: NDArray[np.int16], step: int) -> HeldModel:
        spec, momentum = self._spec, self._opening.procedure.momentum
        adapter, velocity = np.empty(len(mean), "<f4"), np.empty(len(mean), np.int32)
        hasher = blake3(build_model_header(spec)[0])
        for start in range(0, len(mean), _BLOCK_LENGTH):
            block = slice(start, start + _BLOCK_LENGTH)
            previous_velocity = None if self._velocity is None else self._velocity[block]
            direction, velocity[block] = apply_momentum(mean[block], previous_velocity, momentum)
            adapter[block] = apply_step(spec, self._adapter[block], direction, step)
            hasher.update(adapter[block].data.cast("B"))
        adapter.flags.writeable = False
        return HeldModel(hasher.hexdigest(), adapter, velocity)

    async def _fetch_inputs(self) -> NDArray[np.int16] | None:
        """Set the velocity, and return the mean unless the round ends without one."""
        retry_count = 0
        while True:
            try:
                if self._opening.velocity and self._velocity is None:
                    data = await self._storage.fetch_blob(self._opening.velocity, is_popular=True)
                    self._velocity = decode_velocity(self._spec, data)
                return await self._wait_for_mean()
            except REQUEST_ERRORS as error:
                if isinstance(error, RefusedError) and error.code is ErrorCode.NOT_FOUND:
                    return None
            await asyncio.sleep(compute_backoff_s(retry_count, _MAX_BACKOFF_S))
            retry_count += 1

    async def _wait_for_mean(self) -> NDArray[np.int16]:
        storage, size = self._storage, build_mean_header(self._spec)[1]
        self._attempt = attempt = Attempt(storage.choose_node())
        try:
            while not (data := await storage.poll_mean(attempt, self._opening.round_number, size)):
                pass
            return decode_mean(self._spec, data)
        finally:
            self._attempt = None


class ModelFollower:
    """Holds one client's latest model, initially `held_model`."""

    def __init__(
        self, storage: StorageClient, spec: ModelSpec, held_model: HeldModel | None = None
    ) -> None:
        self.held_model = held_model
        self._storage = storage
        self._spec = spec
        self._prefetch: _MeanPrefetch | None = None

    def start_prefetch(self, opening: RoundOpening) -> None:
        """Fetch the mean of the round of `opening` in the background, if its model is held."""
        self.cancel_prefetch()
        if self.held_model and self.held_model.digest == opening.model.digest:
            self._prefetch = _MeanPrefetch(self._storage, self._spec, opening, self.held_model)

    def cancel_prefetch(self) -> None:
        """Stop the prefetch and release its memory."""
        if self._prefetch is not None:
            cancel_task(self._prefetch.task)
            self._prefetch = None

    async def fetch_adapter(self, model: BlobRef, step: int = 0) -> NDArray[np.float32]:
        """Return the verified, read-only adapter in `model`.

        `step` is that of the prefetched round's header. If it and the mean do not yield `model`,
        the model is downloaded.
        """
        held_model = self.held_model
        try:
            if step and self._prefetch is not None:
                held_model = await self._prefetch.compute_model(step)
        finally:
            self.cancel_prefetch()
        if held_model is None or held_model.digest != model.digest:
            _logger.debug("downloading model %s", model.digest)
            data = memoryview(await self._storage.fetch_blob(model, is_popular=True))
            held_model = HeldModel(model.digest, decode_model(self._spec, data.toreadonly()))
        self.held_model = held_model
        return held_model.adapter
