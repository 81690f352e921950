"""Obtains each round's model, preferably by computing it from the round's mean.

The mean has a third of the model's bytes, and exists before the step is chosen. It is unverified
input: only the digest of the final model decides whether the result is used. It may rest on
estimated weights, in which case a later mean can replace it.
"""

import asyncio
import logging
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from hearthline.client.failover import cancel_task
from hearthline.client.home import HomeClient
from hearthline.client.response_bodies import BodyBuffer
from hearthline.protocol.arithmetic.merge_kernels import apply_mean
from hearthline.protocol.arithmetic.packing import unpack_blocks
from hearthline.protocol.arithmetic.sketch import BLOCK_LENGTH
from hearthline.protocol.arithmetic.tensors import (
    Buffer,
    build_mean_header,
    build_model_header,
    decode_mean,
    decode_model,
    decode_velocity,
)
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.rounds.admission import compute_cutoff_ms

_BLOCKING_CUTOFF_SHARE = 0.2  # for which a download may delay the next round's reservation
_PACKED_SIZE_PER_VALUE = 1.33  # 10 bits, and 2% of outliers; a longer mean extends the buffer

_logger = logging.getLogger(__name__)


class HeldModel(NamedTuple):
    """A verified model. Its arrays are never modified, so followers may share them."""

    digest: Digest
    adapter: NDArray[np.float32]
    velocity: NDArray[np.int32] | None = None  # None unless it was computed with the model


class _ModelInputs(NamedTuple):
    """All that the next model depends on, except its step."""

    base: HeldModel
    mean_data: Buffer  # stays packed, since new pages cost more than unpacking
    opening: RoundOpening


class ModelFollower:
    """Holds one client's latest model, initially `held_model`."""

    def __init__(
        self, home: HomeClient, spec: ModelSpec, held_model: HeldModel | None = None
    ) -> None:
        self.held_model = held_model
        self.download_count = 0  # of models that could not be computed
        self._home = home
        self._spec = spec
        self._inputs: _ModelInputs | None = None
        self._download: asyncio.Task[None] | None = None
        self._download_started = asyncio.Event()

    async def fetch_velocity(self, opening: RoundOpening) -> HeldModel | None:
        """Return the model and the velocity of `opening`, or None if either is unavailable."""
        model = self.held_model
        if model is None or model.digest != opening.model.digest:
            return None
        if opening.velocity is None:
            self.held_model = model._replace(velocity=None)
        elif model.velocity is None:
            self._download_started.set()
            try:
                data = await self._home.fetch_relayed_blob(opening.velocity, is_optional=True)
            except RefusedError:
                return None
            self.held_model = model._replace(velocity=decode_velocity(self._spec, data))
        return self.held_model

    async def wait_for_mean(self, opening: RoundOpening) -> None:
        """Fetch the inputs of the model that follows `opening`, if the round has a mean."""
        try:
            if base := await self.fetch_velocity(opening):
                size = round(_PACKED_SIZE_PER_VALUE * self._spec.value_count)
                buffer = BodyBuffer(size, self._download_started)
                data = await self._home.wait_for_mean(opening.round_number, buffer)
                self._inputs = _ModelInputs(base, data, opening)
        except RefusedError as error:
            _logger.debug("round %d: no mean: %s", opening.round_number, error)

    async def start_mean_download(self, opening: RoundOpening) -> None:
        """Like `wait_for_mean`, but a slow download continues in the background.

        The caller can then learn of the next round, and reserve its slot before the cutoff. A fast
        download needs no second connection for that.
        """
        self.cancel_download()
        self._download_started = started = asyncio.Event()
        self._download = download = asyncio.create_task(self.wait_for_mean(opening))
        download.add_done_callback(lambda _: started.set())
        await started.wait()
        timeout_s = _BLOCKING_CUTOFF_SHARE * compute_cutoff_ms(opening.parameters) / 1000
        await asyncio.wait([download], timeout=timeout_s)

    def cancel_download(self) -> None:
        """Stop what `start_mean_download` has left running."""
        if self._download is not None:
            cancel_task(self._download)
            self._download = None

    async def fetch_adapter(self, model: BlobRef, step: int = 0) -> NDArray[np.float32]:
        """Return the verified, read-only adapter in `model`.

        `step` is that of the header of the last mean's round. If it and the mean do not yield
        `model`, the model is downloaded.
        """
        if step and self._download is not None:
            await asyncio.wait([self._download])
        self.cancel_download()
        held_model, inputs, self._inputs = self.held_model, self._inputs, None
        if step and inputs:
            held_model = _compute_model(self._spec, inputs, step)
            if held_model is None or held_model.digest != model.digest:
                await self.wait_for_mean(inputs.opening)
                inputs, self._inputs = self._inputs or inputs, None
                held_model = _compute_model(self._spec, inputs, step)
        if held_model is None or held_model.digest != model.digest:
            _logger.debug("downloading model %s", model.digest)
            self.download_count += 1
            data = memoryview(await self._home.fetch_relayed_blob(model))
            held_model = HeldModel(model.digest, decode_model(self._spec, data.toreadonly()))
        self.held_model = held_model
        return held_model.adapter


def _compute_model(spec: ModelSpec, inputs: _ModelInputs, step: int) -> HeldModel | None:
    """Return None if the mean is malformed. Each block is hashed while it is in the CPU cache."""
    base, momentum, start = inputs.base, inputs.opening.procedure.momentum, 0
    adapter, velocity = np.empty(spec.value_count, np.float32), np.empty(spec.value_count, np.int32)
    hasher = blake3(build_model_header(spec)[0])
    try:
        for mean in _iterate_blocks(spec, inputs.mean_data):
            block = slice(start, start := start + len(mean))
            base_velocity = None if base.velocity is None else base.velocity[block]
            outputs = adapter[block], velocity[block]
            apply_mean(spec, base.adapter[block], base_velocity, mean, momentum, step, outputs)
            hasher.update(adapter[block].data.cast("B"))
    except RefusedError:
        return None
    adapter.flags.writeable = False
    return HeldModel(hasher.hexdigest(), adapter, velocity)


def _iterate_blocks(spec: ModelSpec, mean_data: Buffer) -> Iterable[NDArray[np.int16]]:
    if len(mean_data) < build_mean_header(spec)[1]:
        return unpack_blocks(spec.value_count, mean_data)
    mean = decode_mean(spec, mean_data)
    return (mean[start : start + BLOCK_LENGTH] for start in range(0, len(mean), BLOCK_LENGTH))
