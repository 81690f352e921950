"""Alerts about starting and dead validators, and the loss that their heartbeats carry."""

import asyncio
import json
import subprocess
import sys

import pytest
from msgspec.structs import replace

from hearthline.client.wire import ModelLoss, ValidatorHeartbeat
from hearthline.coordinator.validator_api import find_agreed_loss, select_evaluators
from hearthline.protocol.crypto import get_public_key, sign_message
from tests.support.refusals import get_refusal_code
from tests.support.synthetic_pool import derive_key


async def send_heartbeat(cluster, key, is_starting=False, loss=None, name="coordinator-0", site=""):
    client = cluster.create_client(name)
    body = ValidatorHeartbeat((await client.get_status()).now_ms, is_starting, loss, site)
    await client.submit_heartbeat(sign_message(key, cluster.pool.pool_id, body))


async def fetch_alert_text(cluster):
    alerts = await cluster.create_client("coordinator-0").send_request("/v1/alerts", list)
    return " ".join(f"{alert['severity']}: {alert['message']}" for alert in alerts)


async def test_dead_validators_are_reported_between_rounds_after_a_restart(cluster):
    await cluster.run_round(2)
    cluster.processes.restart_node("coordinator-0")
    await cluster.wait_for_health("coordinator-0")
    assert (await cluster.client.get_status()).phase == "final"
    assert "error: 4 of 4 validators are not connected" in await fetch_alert_text(cluster)


async def test_validator_that_tells_any_coordinator_is_starting_or_ready(replicated_cluster):
    cluster = replicated_cluster
    starting, ready, *dead_keys = cluster.validator_keys
    dead_prefixes = ", ".join(sorted(get_public_key(key)[:8] for key in dead_keys))
    expected_texts = [
        f"info: 1 of 4 validators are starting, including {get_public_key(starting)[:8]}.",
        f"error: 2 of 4 validators are not connected, including {dead_prefixes}.",
    ]
    text = ""
    async with asyncio.timeout(120):
        while not all(expected in text for expected in expected_texts):
            await send_heartbeat(cluster, starting, is_starting=True, name="coordinator-1")
            await send_heartbeat(cluster, ready, name="coordinator-2")
            text = await fetch_alert_text(cluster)


async def test_status_warns_of_a_site_with_half_of_the_validators(cluster):
    for key in cluster.validator_keys[:2]:
        await send_heartbeat(cluster, key, site="north")
    expected = "Losing site 'north' would stop the pool: it has 2 of 4 validators"
    async with asyncio.timeout(120):
        while f"warning: {expected}" not in await fetch_alert_text(cluster):
            await asyncio.sleep(0.1)
    command = [
        sys.executable,
        "-m",
        "hearthline",
        "status",
        cluster.urls["coordinator-0"],
        "--json",
    ]
    state = json.loads(await asyncio.to_thread(subprocess.check_output, command))
    assert any(warning.startswith(expected) for warning in state["warnings"])


async def test_only_a_staked_key_can_send_its_heartbeat(cluster):
    assert await get_refusal_code(send_heartbeat(cluster, derive_key("other"))) == "unauthorized"
    body = ValidatorHeartbeat((await cluster.client.get_status()).now_ms, True, None)
    message = sign_message(derive_key("other"), cluster.pool.pool_id, body)
    message = replace(message, key=get_public_key(cluster.validator_keys[0]))
    assert await get_refusal_code(cluster.client.submit_heartbeat(message)) == "bad_signature"


async def test_loss_needs_a_majority_for_the_latest_model(cluster):
    earlier_digest = (await cluster.client.get_status()).model.digest
    header = await cluster.run_round(10)
    liar, first, second, late = cluster.validator_keys
    digest, loss = header.model.digest, 2 * 10**9
    await send_heartbeat(cluster, liar, loss=ModelLoss(digest, 1))
    await send_heartbeat(cluster, late, loss=ModelLoss(earlier_digest, loss))
    for key in (first, second):
        await send_heartbeat(cluster, key, loss=ModelLoss(digest, loss))
    assert (await cluster.client.get_evaluation()).loss is None
    await send_heartbeat(cluster, late, loss=ModelLoss(digest, loss + 1))
    async with asyncio.timeout(120):
        while (evaluation := await cluster.client.get_evaluation()).loss is None:
            await asyncio.sleep(0.1)
    assert (evaluation.round_number, evaluation.loss) == (header.round_number, loss)


async def test_agreed_loss_of_the_latest_model_reaches_target_loss(cluster):
    header = await cluster.run_round(10)
    await cluster.change_parameters(target_loss=1e-6)
    assert (await cluster.client.get_status()).stop_reason is None
    for key in cluster.validator_keys:
        await send_heartbeat(cluster, key, loss=ModelLoss(header.model.digest, 1))
    async with asyncio.timeout(120):
        while (reason := (await cluster.client.get_status()).stop_reason) is None:
            await asyncio.sleep(0.1)
    assert "below target_loss" in reason


@pytest.mark.parametrize(
    ("losses", "expected"),
    [([], None), ([0] * 7, None), ([0] * 7 + [100] * 2, None), ([0] * 7 + [100] * 8, 100)],
)
def test_minority_of_the_evaluators_cannot_set_the_loss(losses, expected):
    assert find_agreed_loss(losses, evaluator_count=15, tolerance=1) == expected


def test_each_model_has_its_own_bounded_sample_of_evaluators():
    keys = [f"{index:064x}" for index in range(400)]
    first, second = (set(select_evaluators(digit * 64, keys)) for digit in "01")
    assert len(first) == len(second) == 15 and first != second
