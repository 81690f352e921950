"""The worker API. The standard worker and custom training loops both use it."""

import asyncio
import logging
import secrets
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from hearthline.client.assets import AssetCache
from hearthline.client.models import ModelFollower
from hearthline.client.retries import RETRY_DELAY_S, retry_request
from hearthline.model.adapter import build_lora_config
from hearthline.model.network import load_base_model
from hearthline.pool.files import lock_directory
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.crypto import Digest, get_public_key
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.ledger.accounts import Account
from hearthline.protocol.records import Phase, RoundOpening, Status
from hearthline.protocol.sampling import compute_shard
from hearthline.protocol.scoring.measurements import ZeroReason
from hearthline.worker.connection import PoolConnection, connect_pool
from hearthline.worker.delivery import Delivery
from hearthline.worker.round import TrainingRound
from hearthline.worker.state import PendingSubmission, RoundOutcome, WorkerDirectory
from hearthline.worker.submission import derive_shard_nonce, sign_submission
from hearthline.worker.uplink import UplinkPlanner

if TYPE_CHECKING:
    from peft import PeftModel

__all__ = ["RoundOutcome", "TrainingRound", "Worker", "join_pool"]

_logger = logging.getLogger(__name__)


def compute_commit_margin_s(commit_window_ms: int) -> float:
    """Return the time reserved for the commit, which covers a coordinator failover."""
    window_s = commit_window_ms / 1000
    return min(window_s / 4, 2 + window_s / 50)


class Worker:
    """One key's membership in a pool. Create it with `join_pool`."""

    def __init__(
        self,
        connection: PoolConnection,
        directory: WorkerDirectory,
        assets: AssetCache,
        models: ModelFollower,
        base_directory: Path,
        uplink: UplinkPlanner,
    ) -> None:
        self.key = get_public_key(directory.signing_key)
        self.pool_id = connection.pool_id
        self.spec = connection.genesis.model
        self.base_directory = base_directory  # a Hugging Face directory with verified files
        self._connection = connection
        self._coordinator = connection.coordinator
        self._directory = directory
        self._assets = assets
        self._models = models
        self._uplink = uplink
        self._last_round_number = 0
        self._last_step = 0  # of the round of the last submission
        self._save_duration_s = 0.0

    def load_peft_model(self) -> "PeftModel":
        """Return the base model in float32, without dropout, with the pool's adapter layers."""
        from peft import PeftModelForCausalLM  # the standard worker starts faster without PEFT

        model = PeftModelForCausalLM(
            load_base_model(self.base_directory), build_lora_config(self.spec)
        )
        return model.eval()

    async def get_account(self) -> Account:
        """Return this key's balance and its latest ledger entries."""
        return await retry_request(lambda: self._coordinator.get_account(self.key))

    async def wait_for_round(self) -> TrainingRound:
        """Return the next round that leaves time to train and to upload, and none twice."""
        await self.resume_submission()
        while True:
            number = (await self._wait_for_commit_phase()).round_number
            try:
                training_round = await self._fetch_round(number)
            except RefusedError as error:
                _logger.warning("round %d: cannot fetch the model or data: %s", number, error)
                await asyncio.sleep(RETRY_DELAY_S)
                await self._connection.get_status()
                continue
            self._last_round_number = number
            if training_round is None:
                _logger.warning("round %d: skipped, because the uplink is too slow", number)
            elif time.monotonic() >= training_round.stop_time_s:
                _logger.info("round %d: skipped, because its commit deadline is too close", number)
            else:
                return training_round

    async def submit_update(
        self, training_round: TrainingRound, values: NDArray[np.int16], proof: NDArray[np.uint8]
    ) -> RoundOutcome:
        """Commit to the update, reveal it, and return its outcome when the round is final."""
        start_s = time.monotonic()
        self._check_update(values, proof)
        if pending := self._directory.load_pending(self.pool_id):
            raise HearthlineError(
                f"the submission of round {pending.round_number} is pending; call resume_submission"
            )
        data = encode_update(self.spec, values, proof)
        messages = sign_submission(
            self._directory.signing_key,
            self.pool_id,
            training_round.opening,
            data,
            len(proof),
            shard_nonce=self._derive_shard_nonce(training_round.opening),
            salt=secrets.token_hex(32),
        )
        pending = PendingSubmission(self.pool_id, messages, data)
        self._directory.save_pending(pending)
        self._save_duration_s = time.monotonic() - start_s
        self._models.start_prefetch(training_round.opening)
        return await self._deliver_submission(pending)

    async def resume_submission(self) -> RoundOutcome | None:
        """Finish the submission that a crash or cancellation interrupted, if there is one."""
        pending = self._directory.load_pending(self.pool_id)
        if pending is None:
            return None
        _logger.info("round %d: resuming the saved submission", pending.round_number)
        return await self._deliver_submission(pending)

    def _derive_shard_nonce(self, opening: RoundOpening) -> int:
        return derive_shard_nonce(self._directory.signing_key, self.pool_id, opening.shard_seed)

    def _check_update(self, values: NDArray[np.int16], proof: NDArray[np.uint8]) -> None:
        spec = self.spec
        if values.dtype != np.int16 or values.shape != (spec.value_count,):
            raise HearthlineError(
                f"values is {values.dtype} with shape {values.shape}, "
                f"expected int16 with shape ({spec.value_count},); use compute_update"
            )
        is_shape_valid = proof.shape[1:] == (spec.sequence_length,) and (
            1 <= len(proof) <= spec.shard_sequence_count
        )
        if proof.dtype != np.uint8 or not is_shape_valid:
            raise HearthlineError(
                f"proof is {proof.dtype} with shape {proof.shape}, expected uint8 with 1 to "
                f"{spec.shard_sequence_count} rows of {spec.sequence_length}; "
                "record only the first pass over the shard"
            )

    async def _deliver_submission(self, pending: PendingSubmission) -> RoundOutcome:
        delivery = Delivery(self._connection, self._directory.signing_key, pending)
        outcome = await delivery.run_until_final()
        self._last_step = delivery.header.step if delivery.header else 0
        self._directory.record_outcome(outcome)
        if outcome.zero_reason == ZeroReason.NOT_REVEALED:
            self._uplink.forget_rate()
        return outcome

    async def _wait_for_commit_phase(self) -> Status:
        # The last statement's status saves a request; `_fetch_round` checks that it is current.
        status = self._coordinator.latest_status or await self._connection.get_status()
        logged_cause = None
        while status.phase is not Phase.COMMIT or status.round_number <= self._last_round_number:
            is_open = status.phase is not Phase.FINAL
            cause = f"round {status.round_number} to end" if is_open else status.waiting_for
            if cause and cause != logged_cause:
                _logger.info("waiting for %s", logged_cause := cause)
            status = await self._connection.get_status(status.version)
        return status

    async def _fetch_round(self, round_number: int) -> TrainingRound | None:
        opening = await self._coordinator.get_worker_opening(round_number)
        sequence_count = await self._uplink.plan_sequence_count(opening.parameters.reveal_window_ms)
        if not sequence_count:
            return None
        training_set = await self._assets.fetch_training_set(opening.data)
        adapter = await self._models.fetch_adapter(opening.model, self._last_step)
        indexes = compute_shard(
            opening.shard_seed,
            self.key,
            self._derive_shard_nonce(opening),
            sequence_count,
            training_set.sequence_count,
        )
        status = await self._connection.get_status()
        is_current = (status.round_number, status.phase) == (round_number, Phase.COMMIT)
        remaining_ms = (
            status.commit_deadline_ms - self._coordinator.get_pool_time_ms() if is_current else 0
        )
        margin_s = compute_commit_margin_s(opening.parameters.commit_window_ms)
        margin_s += min(margin_s, self._save_duration_s)
        stop_time_s = time.monotonic() + remaining_ms / 1000 - margin_s
        shard = training_set.get_sequences(indexes)
        return TrainingRound(self.spec, opening, self.key, adapter, shard, stop_time_s)


@asynccontextmanager
async def join_pool(
    urls: str | Iterable[str],
    directory: Path | str,
    *,
    cache_directory: Path | None = None,
    pool_id: Digest | None = None,
) -> AsyncIterator[Worker]:
    """Join the pool at `urls` with the key in `directory`, which is created on first use.

    The base model is downloaded into `cache_directory` and checked against the pool's genesis
    record. With `pool_id`, any other pool is refused.
    """
    state = WorkerDirectory(Path(directory))
    with lock_directory(state.path):
        async with connect_pool(urls, pool_id) as connection:
            spec = connection.genesis.model
            size_mb = sum(blob.size for blob in spec.base_files.values()) / 1e6
            _logger.info("joined pool %s", connection.pool_id)
            uplink = UplinkPlanner(connection.storage, spec)
            await connection.get_status()  # names the storage nodes that are down
            parameters = await retry_request(connection.coordinator.get_parameters)
            await uplink.plan_sequence_count(parameters.reveal_window_ms)
            _logger.info("fetching and verifying the base model %s (%.1f MB)", spec.name, size_mb)
            assets = AssetCache(connection.storage, connection.genesis, cache_directory)
            base_directory = await retry_request(assets.fetch_base_directory)
            models = ModelFollower(connection.storage, spec)
            try:
                yield Worker(connection, state, assets, models, base_directory, uplink)
            finally:
                models.cancel_prefetch()
