"""Checks of a validator's numerics, speed and bandwidth against the pool's requirements."""

import asyncio
import logging
import time

from hearthline.client.accounts import warn_about_missing_address
from hearthline.model.network import compute_merged_loss
from hearthline.model.replay_test import check_replay_test
from hearthline.model.self_test import check_self_test
from hearthline.timing import REQUEST_TIMEOUT_S
from hearthline.validator.context import ValidatorContext

_logger = logging.getLogger(__name__)


async def run_preflight(context: ValidatorContext) -> bool:
    """Raise HearthlineError on wrong numerics, which risk stake; log slowness, which costs pay.

    Return whether this machine reproduces the job's replay test exactly.
    """
    job, executors = context.job, context.threads.executors
    parameters = await context.coordinator.get_parameters()
    warn_about_missing_address(await context.coordinator.get_account(context.key))
    adapter = await context.assets.fetch_adapter(job.initial_model)
    tokens = await context.assets.fetch_evaluation_tokens()
    arguments = (adapter, tokens, job.self_test)
    await asyncio.gather(
        *(item.call_with_network(check_self_test, *arguments) for item in executors)
    )
    replay_test, tolerance = job.replay_test, parameters.audit_tolerance
    assert replay_test is not None
    is_exact = await context.threads.run_replay(
        lambda copy: check_replay_test(copy, replay_test, adapter, tokens, tolerance)
    )

    started = time.monotonic()
    await context.threads.run_job(compute_merged_loss, adapter, tokens)
    evaluation_ms = round(1000 * (time.monotonic() - started))
    started = time.monotonic()
    await context.storage.fetch_blob(job.initial_model, is_relayed=True)
    download_s = time.monotonic() - started
    bytes_per_s = round(job.initial_model.size / download_s)

    _logger.info(
        "self-test passed; one evaluation takes %d ms (evaluation_time_ms is %d); "
        "the model downloaded at %d bytes/s (validator_bytes_per_s is %d)",
        evaluation_ms,
        parameters.evaluation_time_ms,
        bytes_per_s,
        parameters.validator_bytes_per_s,
    )
    if evaluation_ms > parameters.evaluation_time_ms:
        _logger.warning("evaluations are too slow for this pool; late reports earn nothing")
    expected_s = job.initial_model.size / parameters.validator_bytes_per_s
    if download_s > REQUEST_TIMEOUT_S + expected_s:  # setup says nothing about bandwidth
        _logger.warning("downloads are too slow for this pool; late reports earn nothing")
    return is_exact
