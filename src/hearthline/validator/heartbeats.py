"""Tells the coordinators whether this validator is starting, and the loss of the latest model."""

import asyncio
import itertools
import logging
from contextlib import suppress

from nacl.signing import SigningKey

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.wire import ModelLoss, ValidatorHeartbeat
from hearthline.model.network import compute_merged_loss, quantize_loss
from hearthline.protocol.crypto import Digest, sign_message
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.records import Phase, Status
from hearthline.validator.context import ValidatorContext
from hearthline.validator.threads import JobPriority

HEARTBEAT_INTERVAL_S = 1.0
_SITE_REPEAT_INTERVAL_COUNT = 30  # a coordinator that restarts forgets the site

_logger = logging.getLogger(__name__)


class HeartbeatSender:
    """Sends heartbeats while they say more than an open stream does."""

    def __init__(
        self,
        coordinator: CoordinatorClient,
        signing_key: SigningKey,
        pool_id: Digest,
        site: str = "",
    ) -> None:
        self.is_starting = True
        self.loss: ModelLoss | None = None
        self._coordinator = coordinator
        self._signing_key = signing_key
        self._pool_id = pool_id
        self._site = site

    async def send_heartbeats(self) -> None:
        """Run until cancelled."""
        coordinator = self._coordinator
        for count in itertools.count():
            is_site_due = self._site and count % _SITE_REPEAT_INTERVAL_COUNT == 0
            if self.loss is not None or not coordinator.has_streams or is_site_due:
                time_ms = coordinator.get_pool_time_ms()
                body = ValidatorHeartbeat(time_ms, self.is_starting, self.loss, self._site)
                with suppress(RefusedError):  # for example, until the key has a stake
                    message = sign_message(self._signing_key, self._pool_id, body)
                    await coordinator.submit_heartbeat(message)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)


async def evaluate_models(context: ValidatorContext, sender: HeartbeatSender) -> None:
    """Give `sender` the loss of each new model that this key is drawn for, until cancelled."""
    handled_number = None
    while True:
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        status = context.coordinator.latest_status
        if status is None or status.final_round_number == handled_number:
            continue
        if sender.loss is not None and sender.loss.model_digest != status.model.digest:
            sender.loss = None
        try:
            is_same_job = status.job_digest == context.job.digest
            is_idle = status.phase is Phase.FINAL and not context.round_lock.locked()
            if is_same_job and (is_idle or status.phase is Phase.COMMIT):
                sender.loss = await _evaluate_model(context, status)
                handled_number = status.final_round_number
        except (HearthlineError, OSError) as error:
            _logger.info("cannot evaluate model %s yet: %s", status.model.digest, error)


async def _evaluate_model(context: ValidatorContext, status: Status) -> ModelLoss | None:
    """Return the loss of `status.model`, unless others measure it or scoring would wait for it."""
    coordinator, losses, digest = context.coordinator, context.model_losses, status.model.digest
    if context.key not in (await coordinator.get_evaluation()).evaluators:
        return None
    if digest not in losses:
        adapter = await context.assets.fetch_adapter(status.model)
        tokens = await context.assets.fetch_evaluation_tokens()
        duration_ms = (await coordinator.get_parameters()).evaluation_time_ms
        status = await coordinator.get_status()
        has_time = status.now_ms + duration_ms <= status.commit_deadline_ms
        if not (status.phase is Phase.FINAL or (status.phase is Phase.COMMIT and has_time)):
            return None
        loss = await context.threads.run_job(
            compute_merged_loss, adapter, tokens, priority=JobPriority.PRECOMPUTATION
        )
        losses.clear()
        losses[digest] = quantize_loss(loss)
    return ModelLoss(digest, losses[digest])
