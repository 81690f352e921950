"""Several reports in one request."""

import msgspec

from devtools.simulation.validator import ScriptedValidator
from hearthline.client.wire import MAX_REPORTS_PER_REQUEST
from hearthline.protocol.committees.tasks import EvaluationTask
from hearthline.protocol.crypto import get_public_key, sign_message
from tests.support.refusals import get_refusal_code


async def test_valid_report_is_logged_once_beside_a_refused_one(cluster):
    await cluster.commit_round(2)
    key, pool_id = cluster.validator_keys[0], cluster.pool.pool_id
    number = (await cluster.client.get_status()).round_number
    validator = ScriptedValidator(
        pool_id, await cluster.client.get_opening(number), get_public_key(key)
    )
    open_tasks = validator.read_events((await cluster.client.get_feed(number, key, 0)).events)
    task = next(task for task in open_tasks if isinstance(task, EvaluationTask))
    valid = validator.build_answer(task, await cluster.client.get_challenge(number)).message
    unassigned = sign_message(key, pool_id, msgspec.structs.replace(valid.body, task_id=999))
    entry_count = await cluster.read_metric("hearthline_log_entries_total")

    request = cluster.client.submit_reports([unassigned, valid, valid])
    assert await get_refusal_code(request) == "not_assigned"
    await cluster.client.submit_reports([valid])
    assert await cluster.read_metric("hearthline_log_entries_total") == entry_count + 1
    request = cluster.client.submit_reports([valid] * (MAX_REPORTS_PER_REQUEST + 1))
    assert await get_refusal_code(request) == "malformed"
